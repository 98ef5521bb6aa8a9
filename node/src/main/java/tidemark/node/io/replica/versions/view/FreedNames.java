package tidemark.node.io.replica.versions.view;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.RetiredObjects;

/**
 * The names of tables that were dropped or renamed. A single server or a head may make that change
 * before its LSN is published, and until then the table exists. So a {@linkplain PlaceholderViews
 * placeholder} keeps the name, and raises 40001. The transaction that publishes the LSN drops it.
 * One that has to stay longer raises 42P01 from then on.
 */
public record FreedNames(Session session) {
  /** The gate may be dropping one at this moment. */
  private static final String LOCK_IF_THERE =
      "BEGIN EXECUTE %s; EXCEPTION WHEN undefined_table THEN END";

  /** What only a copy has. The rest is in {@link ViewFunctions}. */
  public static String installScript() {
    return Sql.load(FreedNames.class, "copy-placeholders.sql");
  }

  /** Keeps the names that this change of the views has left free. */
  void hold(CatalogDiff diff, Lsn since) throws SQLException {
    PlaceholderViews placeholders = new PlaceholderViews(session);
    List<Table> lost = placeholders.missing(diff.before(), diff.views()::contains);
    for (Table table : lost) {
      placeholders.createForAll(table, until(table, since));
    }
  }

  /**
   * Keeps the names of up to {@code most} more of the relations that the server could not create in
   * any form, for as long as those have them. A name that such a relation has lost goes at {@code
   * since}.
   */
  public void holdAbsent(ReducedCatalog catalog, Lsn since, int most) throws SQLException {
    Map<String, List<String>> held = new HashMap<>();
    session
        .list(
            "SELECT nspname, relname, ARRAY(SELECT attname::text FROM pg_attribute"
                + " WHERE attrelid = view AND attnum > 0 ORDER BY attnum)"
                + " FROM tidemark_data.freed_names WHERE since = ?",
            row ->
                Map.entry(
                    Sql.name(row.getString(1)) + "." + Sql.name(row.getString(2)),
                    List.of((String[]) row.getArray(3).getArray())),
            Lsn.MAX.bits())
        .forEach(each -> held.put(each.getKey(), each.getValue()));
    List<String> unfit = new ArrayList<>();
    for (Table table : catalog.absent()) {
      List<String> columns = table.allColumns().stream().map(Table.Column::name).toList();
      if (!columns.equals(held.remove(Sql.name(table)))) {
        unfit.add(Sql.name(table));
      }
    }
    for (String lost : held.keySet()) {
      session.execute(due(lost, since));
    }
    release(unfit.stream().limit(most));
    new PlaceholderViews(session).createForAbsent(catalog, most, table -> until(table, Lsn.MAX));
  }

  private static String until(Table table, Lsn lsn) {
    return " AND (SELECT tidemark_data.exists_until(%s, %d)); %s%s"
        .formatted(
            Sql.literal(table.qualifiedName()),
            lsn.bits(),
            due(Sql.name(table), lsn),
            grantOfColumns(table));
  }

  /** Makes a REVOKE on a column write that column's row; see {@code refuse-grant.sql}. */
  private static String grantOfColumns(Table table) {
    List<String> columns = table.allColumns().stream().map(each -> Sql.name(each.name())).toList();
    return columns.isEmpty()
        ? ""
        : "; GRANT SELECT (%s) ON %s TO PUBLIC"
            .formatted(String.join(", ", columns), Sql.name(table));
  }

  private static String due(String view, Lsn lsn) {
    return "COMMENT ON VIEW %s IS 'The table lost this name at %d'".formatted(view, lsn.bits());
  }

  /** Gives up the names that the change's new types need. {@link FreedColumns#cover} keeps them. */
  public FreedColumns.Earlier releaseForTypes(CatalogDiff diff) throws SQLException {
    for (UserType type :
        Sets.difference(Set.copyOf(diff.after().types()), Set.copyOf(diff.before().types()))) {
      session.execute(RetiredObjects.yieldingTo(type));
    }
    return release(ReaderViews.newTypes(diff).stream().map(UserType::name));
  }

  /** The names are qualified, and quoted as in SQL. */
  public FreedColumns.Earlier release(Stream<String> names) throws SQLException {
    String[] wanted = names.toArray(String[]::new);
    if (wanted.length == 0) {
      return FreedColumns.Earlier.NONE;
    }
    FreedColumns.Earlier earlier = new FreedColumns(session).uncover(Stream.of(wanted));
    // Not by to_regclass(), which fails in a schema that our role may not use.
    remove("ARRAY[nspname, relname] IN (SELECT parse_ident(unnest(?::text[])))", (Object) wanted);
    return earlier;
  }

  public void releaseAll() throws SQLException {
    new FreedColumns(session).uncoverAll();
    remove("true");
  }

  /**
   * For a server that is about to be filled again. A table that then has such a name takes its view
   * over, with the privileges, and anyone may select from a placeholder.
   */
  public void revokeFromPublic() throws SQLException {
    new FreedColumns(session).uncoverAll();
    for (String statement :
        session.texts(
            "SELECT format('SELECT tidemark_data.on_view(%s, %L, %L)', view, name,"
                + " format('REVOKE SELECT ON %1$s FROM PUBLIC; COMMENT ON VIEW %1$s IS NULL', name))"
                + " FROM tidemark_data.freed_names, format('%I.%I', nspname, relname) name")) {
      session.execute(statement);
    }
  }

  private void remove(String condition, Object... parameters) throws SQLException {
    String those = " FROM tidemark_data.freed_names WHERE " + condition;
    List<String> locks =
        session.texts("SELECT format('LOCK %I.%I', nspname, relname)" + those, parameters);
    for (String lock : locks) {
      session.execute("DO " + Sql.literal(LOCK_IF_THERE.formatted(Sql.literal(lock))));
    }
    if (!locks.isEmpty()) {
      new PlaceholderViews(session).remove("SELECT nspname, relname" + those, parameters);
    }
  }
}
