package tidemark.node.io.source;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.NestedTypes;
import tidemark.core.schema.ObjectKind;
import tidemark.core.schema.SourceSchemaState.NameDigest;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.RestrictedTableReader;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.TableAccess;
import tidemark.node.base.task.Scope;

/** Finds the renamed and dropped objects that no event trigger reports, above all roles. */
final class ObjectNames {
  private static final String DIGESTS = Sql.load(ObjectNames.class, "object-names.sql");

  /** Of each name, the longest part that no quoting changes. A dropped role prints its OID. */
  private static final String NEW_ROLES =
      """
      SELECT concat_ws('|', '\\m\\d{5,}\\M', string_agg(coalesce(
        (SELECT part[1] FROM regexp_matches(rolname, '[A-Za-z0-9_]+', 'g') part ORDER BY length(part[1]) DESC LIMIT 1), '.'), '|'))
      FROM pg_roles WHERE oid::int8 > greatest(?, 16383)
      """;

  private static final NameDigest NONE = new NameDigest(0, 0);

  private ObjectNames() {}

  /** Compares the names that the catalog's tables can print with the catalog's digests of them. */
  static SchemaChange.NamesCompared compare(Session session, Catalog catalog) throws SQLException {
    return compare(session, catalog.printedKinds(), catalog.source().names());
  }

  /**
   * The digests that the catalog lacks for a table that is about to be resynced. The first digest
   * of the roles is left to the comparison, which also searches the other tables for them.
   */
  static SchemaChange.NamesCompared missingFor(Session session, Catalog catalog, Table table)
      throws SQLException {
    Set<ObjectKind> kinds = ObjectKind.printedBy(table, new NestedTypes(catalog.types()));
    kinds.removeAll(catalog.source().names().keySet());
    kinds.remove(ObjectKind.ROLE);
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
            if (row.getLong(2) != earlier.getOrDefault(kind, NONE).hash()) {
              changed.add(kind);
            }
            return present.put(kind, new NameDigest(row.getLong(3), row.getLong(4)));
          },
          kinds.stream().map(ObjectKind::name).toArray(String[]::new),
          kinds.stream().mapToLong(kind -> earlier.getOrDefault(kind, NONE).lastOid()).toArray());
    }
    return new SchemaChange.NamesCompared(earlier, changed, present);
  }

  /**
   * A role that is newer than the catalog's digest may have had another name when a row was
   * written. Returns the tables that may refer to such a role.
   */
  static List<Integer> tablesWithNewRoles(Database database, Session session, Catalog catalog)
      throws SQLException {
    long lastOid = catalog.source().names().getOrDefault(ObjectKind.ROLE, NONE).lastOid();
    String pattern = session.text(NEW_ROLES, lastOid);
    NestedTypes types = new NestedTypes(catalog.types());
    List<Integer> found = new ArrayList<>();
    for (Table table : catalog.tables()) {
      String columns =
          table.allColumns().stream()
              .filter(each -> ObjectKind.printedBy(each.typeOid(), types).contains(ObjectKind.ROLE))
              .map(each -> Sql.name(each.name()))
              .collect(Collectors.joining(", "));
      if (!columns.isEmpty()
          && !catalog.isStale(table.id())
          && mayMatch(database, table, columns, pattern)) {
        found.add(table.id());
      }
    }
    return found;
  }

  /** A table that cannot be searched soon counts as a match. */
  private static boolean mayMatch(Database database, Table table, String columns, String pattern)
      throws SQLException {
    try (Scope scope = new Scope()) {
      Session session =
          database.open(scope, "schema").withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT);
      try {
        session.execute(
            "SET statement_timeout = '2s'; SET idle_in_transaction_session_timeout = '2s'; BEGIN; LOCK ONLY %s IN ACCESS SHARE MODE"
                .formatted(Sql.name(table)));
        RestrictedTableReader tableReader =
            RestrictedTableReader.enter(session, TableAccess.of(session, Sql.name(table)));
        return tableReader.run(
            "SELECT EXISTS (SELECT FROM ONLY %s WHERE ROW(%s)::text COLLATE \"C\" ~ %s)"
                .formatted(tableReader.relation(), columns, Sql.literal(pattern)),
            List.of("bool"),
            session::queryBoolean);
      } catch (IOException | SQLException e) {
        return true;
      }
    }
  }
}
