package tidemark.core.wal.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.core.source.AlteredObject;
import tidemark.core.source.AlteredObject.Kind;

/**
 * Collects the {@link AlteredObject}s of a transaction. It leaves out what PostgreSQL does without
 * an event trigger and what changes no answer: {@code VACUUM FULL}, {@code REINDEX}, new owners. A
 * {@code TRUNCATE} has a record of its own.
 */
final class Alterations {
  /** The kinds of ordinary, partitioned and foreign tables. */
  private static final String TABLE_KINDS = "rpf";

  private static final class Relation {
    final Set<Integer> parents = new HashSet<>();
    long lsn;
    boolean columns;

    /** Its row of {@code pg_class} before the transaction. */
    Optional<CatalogRow> before = Optional.empty();
  }

  private final Map<Integer, Relation> relations = new HashMap<>();
  private final Map<Integer, Long> enums = new HashMap<>();
  private final Map<Integer, Long> schemas = new HashMap<>();

  /** The tables that have lost a check. */
  private final Map<Integer, Long> unchecked = new HashMap<>();

  /** The tables that count as altered only if they end up with other key columns. */
  private final Map<Integer, Long> perhapsRekeyed = new HashMap<>();

  private final Map<Integer, Set<Integer>> earlierKeys = new HashMap<>();

  void insertedOrDeleted(CatalogRow row, long lsn) {
    switch (row.columns().catalog()) {
      case CLASS -> relation(row.int32("oid"), lsn);
      case ATTRIBUTE -> relation(row.int32("attrelid"), lsn).columns = true;
      case INHERITS -> relation(row.int32("inhrelid"), lsn).parents.add(row.int32("inhparent"));
      case INDEX -> {
        if (row.flag("indisprimary") || row.flag("indisreplident")) {
          relation(row.int32("indrelid"), lsn);
        }
      }
      default -> {}
    }
  }

  void updated(CatalogRow old, CatalogRow row, long lsn) {
    Catalog catalog = row.columns().catalog();
    if (catalog == Catalog.CLASS && differ(old, row, "relname", "relnamespace", "relkind")) {
      relation(row.int32("oid"), lsn);
    } else if (catalog == Catalog.CLASS && differ(old, row, "relreplident")) {
      perhapsRekeyed.put(row.int32("oid"), lsn);
    } else if (catalog == Catalog.CLASS && row.int16("relchecks") < old.int16("relchecks")) {
      unchecked.put(row.int32("oid"), lsn);
    } else if (catalog == Catalog.INDEX && differ(old, row, "indisvalid")) {
      // REINDEX CONCURRENTLY moves the key to an index on the same columns.
      perhapsRekeyed.put(row.int32("indrelid"), lsn);
    } else if (catalog == Catalog.INDEX && differ(old, row, "indisprimary", "indisreplident")) {
      relation(row.int32("indrelid"), lsn);
    } else if (catalog == Catalog.ATTRIBUTE && differ(old, row, "attname", "atttypid")) {
      relation(row.int32("attrelid"), lsn).columns = true;
    } else if (catalog == Catalog.ENUM && differ(old, row, "enumlabel")) {
      enums.put(row.int32("enumtypid"), lsn);
    } else if (catalog == Catalog.NAMESPACE && differ(old, row, "nspname")) {
      schemas.put(row.int32("oid"), lsn);
    } else if (catalog == Catalog.INHERITS) {
      // DETACH CONCURRENTLY hides the partition. Its report comes first, so any one counts.
      relation(row.int32("inhparent"), 1);
    }
  }

  /** The table's rows may change unseen: they are computed anew, or it is no longer published. */
  void losesRows(int table, long lsn) {
    relation(table, lsn);
  }

  void addAll(Alterations other) {
    other.relations.forEach(
        (oid, theirs) -> {
          Relation ours = relation(oid, theirs.lsn);
          ours.columns |= theirs.columns;
          ours.parents.addAll(theirs.parents);
        });
    other.enums.forEach((oid, lsn) -> enums.merge(oid, lsn, Math::max));
    other.schemas.forEach((oid, lsn) -> schemas.merge(oid, lsn, Math::max));
    other.unchecked.forEach((oid, lsn) -> unchecked.merge(oid, lsn, Math::max));
    other.perhapsRekeyed.forEach((oid, lsn) -> perhapsRekeyed.merge(oid, lsn, Math::max));
  }

  /** To be called just before the transaction's writes are committed. */
  void noteEarlierRows(CatalogView committed) {
    relations.forEach((oid, relation) -> relation.before = rowOf(oid, committed));
    perhapsRekeyed.keySet().forEach(oid -> earlierKeys.put(oid, keyOf(oid, committed)));
  }

  /** To be called after that. */
  List<AlteredObject> objects(CatalogView committed) {
    perhapsRekeyed.keySet().removeIf(oid -> keyOf(oid, committed).equals(earlierKeys.get(oid)));
    perhapsRekeyed.forEach(this::relation);
    List<AlteredObject> all = new ArrayList<>();
    relations.forEach((oid, relation) -> objectOf(oid, relation, committed).ifPresent(all::add));
    enums.forEach((oid, lsn) -> all.add(type(oid, lsn)));
    schemas.forEach(
        (oid, lsn) ->
            all.add(new AlteredObject(Kind.SCHEMA, oid, new Lsn(lsn), Set.of(), Set.of())));
    unchecked.forEach(
        (oid, lsn) -> {
          if (rowOf(oid, committed)
              .filter(it -> it.character("relpersistence") == 'p')
              .isPresent()) {
            all.add(new AlteredObject(Kind.CHECKS, oid, new Lsn(lsn), Set.of(), Set.of()));
          }
        });
    return all;
  }

  private static Optional<AlteredObject> objectOf(int oid, Relation relation, CatalogView after) {
    CatalogRow row = relation.before.or(() -> rowOf(oid, after)).orElse(null);
    if (row == null || row.character("relpersistence") == 't') {
      return Optional.empty();
    } else if (row.character("relkind") == 'c' && relation.columns && relation.before.isPresent()) {
      return Optional.of(type(row.int32("reltype"), relation.lsn));
    } else if (TABLE_KINDS.indexOf(row.character("relkind")) < 0) {
      return Optional.empty();
    }
    Lsn at = new Lsn(relation.lsn);
    if (relation.before.isPresent() || row.character("relpersistence") != 'p') {
      Set<Integer> types = relation.columns ? Set.of(row.int32("reltype")) : Set.of();
      return Optional.of(new AlteredObject(Kind.TABLE, oid, at, types, relation.parents));
    }
    int schemaId = row.int32("relnamespace");
    return after.where(Catalog.NAMESPACE, "oid", schemaId).stream()
        .findAny()
        .map(
            schema ->
                new AlteredObject(
                    Kind.NEW_TABLE,
                    oid,
                    at,
                    Set.of(),
                    relation.parents,
                    schemaId,
                    schema.name("nspname"),
                    row.name("relname")));
  }

  private static AlteredObject type(int oid, long lsn) {
    return new AlteredObject(Kind.TYPE, oid, new Lsn(lsn), Set.of(oid), Set.of());
  }

  private static Optional<CatalogRow> rowOf(int relation, CatalogView view) {
    return view.where(Catalog.CLASS, "oid", relation).stream().findAny();
  }

  private static Set<Integer> keyOf(int table, CatalogView view) {
    return rowOf(table, view)
        .map(row -> Layouts.keyColumns(view, table, row.character("relreplident")))
        .orElse(Set.of());
  }

  private static boolean differ(CatalogRow old, CatalogRow row, String... columns) {
    return Stream.of(columns).anyMatch(column -> !row.hasSame(column, old));
  }

  private Relation relation(int oid, long lsn) {
    Relation relation = relations.computeIfAbsent(oid, unused -> new Relation());
    relation.lsn = Math.max(relation.lsn, lsn);
    return relation;
  }
}
