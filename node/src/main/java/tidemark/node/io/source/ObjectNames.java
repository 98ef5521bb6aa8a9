package tidemark.node.io.source;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.NestedTypes;
import tidemark.core.schema.ObjectKind;
import tidemark.core.schema.SourceSchemaState.NameDigest;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/** Finds the renamed and dropped objects that no event trigger reports. */
final class ObjectNames {
  private static final String DIGESTS = Sql.load(ObjectNames.class, "object-names.sql");

  private static final NameDigest NONE = new NameDigest(0, 0);

  private ObjectNames() {}

  /** Compares the names that the catalog's tables can print with the catalog's digests of them. */
  static SchemaChange.NamesCompared compare(Session session, Catalog catalog) throws SQLException {
    return compare(session, catalog.printedKinds(), catalog.source().names());
  }

  /** The digests of all kinds, for a catalog that is not known yet. */
  static Map<ObjectKind, NameDigest> all(Session session) throws SQLException {
    return compare(session, EnumSet.allOf(ObjectKind.class), Map.of()).present();
  }

  /** The digests that the catalog lacks for a table that is about to be resynced. */
  static SchemaChange.NamesCompared missingFor(Session session, Catalog catalog, Table table)
      throws SQLException {
    Set<ObjectKind> kinds = ObjectKind.printedBy(table, new NestedTypes(catalog.types()));
    kinds.removeAll(catalog.source().names().keySet());
    return compare(session, kinds, Map.of());
  }

  private static SchemaChange.NamesCompared compare(
      Session session, Set<ObjectKind> kinds, Map<ObjectKind, NameDigest> earlier)
      throws SQLException {
    Map<ObjectKind, NameDigest> present = new TreeMap<>();
    List<ObjectKind> changed = new ArrayList<>();
    if (!kinds.isEmpty()) {
      session.list(
          DIGESTS,
          row -> {
            ObjectKind kind = ObjectKind.valueOf(row.getString(1));
            if (!row.getBoolean(2)) {
              changed.add(kind);
            }
            return present.put(kind, new NameDigest(row.getLong(3), row.getLong(4)));
          },
          kinds.stream().map(ObjectKind::name).toArray(String[]::new),
          kinds.stream().mapToLong(kind -> earlier.getOrDefault(kind, NONE).lastOid()).toArray(),
          kinds.stream().mapToLong(kind -> earlier.getOrDefault(kind, NONE).hash()).toArray());
    }
    return new SchemaChange.NamesCompared(earlier, changed, present);
  }
}
