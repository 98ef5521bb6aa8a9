package tidemark.core.capture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.routing.Router;
import tidemark.core.schema.Catalog;

/** The schema changes that an open transaction has made, which only its own changes see so far. */
final class UncommittedSchemaChanges {
  private record PendingChange(int savepoint, SchemaChange schemaChange) {}

  /** The first {@code count} schema changes, applied to {@code base}. */
  private record Applied(Router base, int count, Router result) {}

  private final List<PendingChange> pending = new ArrayList<>(0);
  private Optional<Applied> applied = Optional.empty();

  void add(int savepoint, SchemaChange schemaChange) {
    pending.add(new PendingChange(savepoint, schemaChange));
  }

  void rollBack(int savepoint) {
    if (pending.removeIf(each -> each.savepoint() >= savepoint)) {
      applied = Optional.empty();
    }
  }

  /** Other transactions may alter other tables meanwhile, so the base can change. */
  @SuppressWarnings("ReferenceEquality")
  Router over(Router base) {
    if (pending.isEmpty()) {
      return base;
    }
    Applied known = applied.filter(it -> it.base() == base).orElse(new Applied(base, 0, base));
    if (known.count() < pending.size()) {
      Catalog catalog = known.result().catalog();
      for (PendingChange next : pending.subList(known.count(), pending.size())) {
        catalog = next.schemaChange().applyTo(catalog).catalog();
      }
      known = new Applied(base, pending.size(), known.result().withCatalog(catalog));
      applied = Optional.of(known);
    }
    return known.result();
  }

  List<SchemaChange> schemaChanges() {
    return pending.stream().map(PendingChange::schemaChange).toList();
  }

  boolean isEmpty() {
    return pending.isEmpty();
  }
}
