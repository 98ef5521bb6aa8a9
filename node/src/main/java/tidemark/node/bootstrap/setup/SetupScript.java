package tidemark.node.bootstrap.setup;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;
import tidemark.node.base.config.Copy;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.ReversibleScript;
import tidemark.node.io.replica.layouts.Layouts;
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.replica.site.TableStorage;
import tidemark.node.io.replica.versions.head.HeadLayout;
import tidemark.node.io.replica.versions.head.SchemaMarker;
import tidemark.node.io.replica.versions.view.ReaderViews;

/**
 * The statements by which a first start shapes an empty database, as one script for an operator to
 * read. The rows, and Tidemark's record of its own progress, are left out.
 */
final class SetupScript {
  private SetupScript() {}

  static String ofCopy(String replicator, Copy copy, Catalog catalog) {
    SiteLayout layout = Layouts.of(copy);
    List<String> script = new ArrayList<>(List.of(Installation.script(copy)));
    catalog.types().stream().map(UserType::statement).forEach(script::add);
    script.addAll(layout.preview(catalog));
    script.add(SchemaMarker.createReady(replicator, copy.place()));
    for (Table table : catalog.tables()) {
      TableStorage storage = layout.storageOf(table);
      script.add(storage.createKey());
      table.indexes().forEach(definition -> script.add(storage.createIndex(definition)));
    }
    return join(script);
  }

  static String ofHead(HeadLayout head, Catalog catalog) {
    ReversibleScript tables = head.steps(from(catalog), new ReaderViews(from(catalog)), Lsn.ZERO);
    return join(List.of(head.install(), tables.forward()));
  }

  private static CatalogDiff from(Catalog catalog) {
    return new CatalogDiff(Catalog.EMPTY, catalog, Set.of());
  }

  private static String join(List<String> statements) {
    return statements.stream()
        .map(each -> each.strip().replaceFirst(";$", "") + ";\n")
        .collect(Collectors.joining("\n"));
  }
}
