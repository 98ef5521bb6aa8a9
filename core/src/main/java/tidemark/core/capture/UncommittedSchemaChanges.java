package tidemark.core.capture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.routing.Router;
import tidemark.core.schema.Catalog;

/** The schema changes that an open transaction has made, which only its own changes see so far. */
final class UncommittedSchemaChanges {
  private record Made(int savepoint, SchemaChange schemaChange) {}

  /** The first {@code count} schema changes, applied to {@code base}. */
  private record Applied(Router base, int count, Router result) {}

  private final List<Made> made = new ArrayList<>(0);
  private Optional<Applied> applied = Optional.empty();

  void add(int savepoint, SchemaChange schemaChange) {
    made.add(new Made(savepoint, schemaChange));
  }

  void rollBack(int savepoint) {
    if (made.removeIf(each -> each.savepoint() >= savepoint)) {
      applied = Optional.empty();
    }
  }

  /** Other transactions may alter other tables meanwhile, so the base can change. */
  @SuppressWarnings("ReferenceEquality")
  Router over(Router base) {
    if (made.isEmpty()) {
      return base;
    }
    Applied known = applied.filter(it -> it.base() == base).orElse(new Applied(base, 0, base));
    if (known.count() < made.size()) {
      Catalog catalog = known.result().catalog();
      for (Made next : made.subList(known.count(), made.size())) {
        catalog = next.schemaChange().applyTo(catalog).catalog();
      }
      known = new Applied(base, made.size(), known.result().withCatalog(catalog));
      applied = Optional.of(known);
    }
    return known.result();
  }

  List<SchemaChange> schemaChanges() {
    return made.stream().map(Made::schemaChange).toList();
  }

  boolean isEmpty() {
    return made.isEmpty();
  }
}
