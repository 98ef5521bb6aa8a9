package tidemark.node.role.gate.diagnosis;

import java.util.List;
import java.util.function.Supplier;
import tidemark.core.controller.ClusterSnapshot;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.TextColumns;

/** Keeps the status's warnings about the columns that a site holds as text. */
final class TextColumnWatch {
  private final Supplier<ClusterSnapshot.Site> state;
  private Catalog catalog = Catalog.EMPTY;
  private List<String> warnings = List.of();

  TextColumnWatch(Supplier<ClusterSnapshot.Site> state) {
    this.state = state;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing a large catalog costs more than the rest.
  synchronized List<String> warnings() {
    Catalog now = state.get().publishedCatalog();
    if (now != catalog) {
      warnings =
          TextColumns.warnings(now).stream()
              .map(warning -> warning.message() + ". " + warning.detail())
              .toList();
      catalog = now;
    }
    return warnings;
  }
}
