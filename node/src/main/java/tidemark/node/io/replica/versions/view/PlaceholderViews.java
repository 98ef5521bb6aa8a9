package tidemark.node.io.replica.versions.view;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.StandInTypes;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.reader.ReaderSchema;

/**
 * Views that hold a table's name and columns on a server that cannot show the table, and raise
 * 40001. Without one, PostgreSQL would raise 42P01, which no client retries. They need no storage
 * and have {@link StandInTypes}, so they can be created before anything else.
 */
public record PlaceholderViews(Session session) {
  /** A table that even a placeholder cannot describe must not hold up the others. */
  private static final String IF_POSSIBLE =
      "BEGIN EXECUTE %s; EXCEPTION WHEN syntax_error_or_access_rule_violation OR program_limit_exceeded THEN END";

  /** The tables and parents among these relations whose names are free, with stand-in types. */
  public List<Table> missing(Catalog catalog, IntPredicate relations) throws SQLException {
    Map<String, Table> byName = new HashMap<>();
    Stream.concat(catalog.tables().stream(), catalog.parents().stream().map(ParentTable::asTable))
        .filter(table -> relations.test(table.id()))
        .forEach(table -> byName.put(Sql.name(table), table));
    if (byName.isEmpty()) {
      return List.of();
    }
    List<String> free =
        session.texts(
            "SELECT name FROM unnest(?::text[]) name WHERE to_regclass(name) IS NULL AND to_regtype(name) IS NULL ORDER BY name",
            (Object) byName.keySet().toArray(String[]::new));
    return free.isEmpty()
        ? List.of()
        : free.stream().map(byName::get).map(standIns(catalog)::of).toList();
  }

  /** An extension's type is never retired, so a placeholder may use one that the server has. */
  private StandInTypes standIns(Catalog catalog) throws SQLException {
    List<UserType> wanted = catalog.types().stream().filter(UserType::isOfExtension).toList();
    List<String> present =
        wanted.isEmpty()
            ? List.of()
            : session.texts(
                Sql.load(PlaceholderViews.class, "extension-types.sql"),
                (Object) wanted.stream().map(UserType::name).toArray(String[]::new));
    return new StandInTypes(
        catalog.types(),
        wanted.stream()
            .filter(type -> present.contains(type.name()))
            .map(UserType::id)
            .collect(Collectors.toSet()));
  }

  /**
   * For a server that is about to be filled. {@link ReaderViews#replace} later puts the real views
   * in their place and keeps their privileges, so these get no more than a new view would.
   */
  public static String script(List<Table> tables) {
    return tables.stream()
        .map(table -> ifPossible(definition(table, "")))
        .collect(Collectors.joining(";\n"));
  }

  /** As {@link #script}, for an emptied server. See {@code open-placeholders.sql}. */
  public static String openScript(List<Table> tables) {
    return Stream.concat(
            Stream.of(openSchemas(tables)),
            tables.stream().map(table -> ifPossible(openDefinition(table))))
        .collect(Collectors.joining(";\n"));
  }

  /** The statements that make these tables' missing schemas, open to all for the time being. */
  public static String openSchemas(List<Table> tables) {
    return tables.stream()
        .map(table -> Sql.literal(table.schema()))
        .distinct()
        .map(schema -> ifPossible("SELECT tidemark_data.make_open_schema(%s)".formatted(schema)))
        .collect(Collectors.joining(";\n"));
  }

  private static String openDefinition(Table table) {
    String opening =
        "SELECT tidemark_data.open_placeholder(%s)".formatted(Sql.literal(Sql.name(table)));
    return inSameSchema(table, definition(table, "") + opening);
  }

  /**
   * For a head. Any role may select from these, or it would get 42501 and not 40001. They never
   * become real views: {@link #removeFromHead} comes before every change.
   */
  public void createOnHead(List<Table> tables) throws SQLException {
    for (Table table : tables) {
      createForAll(table, "");
    }
    if (!tables.isEmpty()) {
      session.call("SELECT tidemark_data.grant_columns_of_placeholders()");
    }
  }

  /** The same for the relations that the head could not create in any form. */
  public void createOnHeadForAbsent(ReducedCatalog catalog, int most) throws SQLException {
    new FreedNames(session).release(catalog.absent().stream().map(Sql::name));
    createForAbsent(catalog, most, table -> "");
    session.call("SELECT tidemark_data.grant_columns_of_placeholders()");
  }

  /** Passes over those whose names a view of Tidemark's has. */
  void createForAbsent(ReducedCatalog catalog, int most, Function<Table, String> condition)
      throws SQLException {
    Map<String, Table> absent = new HashMap<>();
    StandInTypes standIns = new StandInTypes(catalog.source().types(), Set.of());
    catalog.absent().forEach(table -> absent.put(Sql.name(table), standIns.of(table)));
    NameClaims claims = new NameClaims(catalog.held());
    for (String name :
        session.texts(
            Sql.load(PlaceholderViews.class, "without-view.sql"),
            absent.keySet().toArray(String[]::new),
            most)) {
      Table table = absent.get(name);
      session.execute(claims.displace(name) + "; SAVEPOINT placeholder");
      try {
        session.execute(definitionForAll(table, condition.apply(table)));
      } catch (SQLException e) {
        if (!Database.isRejection(e)) {
          throw e;
        }
        session.execute("ROLLBACK TO placeholder");
        requireRightToCreate(table, e);
      }
      session.execute("RELEASE placeholder");
    }
  }

  /**
   * Whoever owns the schema could put a table there that answers for the source's. So the server
   * stays below the change, as it does for a name that is taken.
   */
  private void requireRightToCreate(Table table, SQLException failure) throws SQLException {
    if ("42501".equals(failure.getSQLState())
        && !session.queryBoolean("SELECT current_setting('is_superuser')::bool")) {
      throw new SQLException(
          "Tidemark's role may not create %s on the replica; grant it USAGE and CREATE on the schema, or exclude the table and run \"tidemark resync --all\" (%s)"
              .formatted(table.qualifiedName(), Database.firstLine(failure)),
          "57000",
          failure);
    }
  }

  /** {@code condition} is added to the view's {@code WHERE}. */
  void createForAll(Table table, String condition) throws SQLException {
    session.execute(ifPossible(definitionForAll(table, condition)));
  }

  private static String definitionForAll(Table table, String condition) {
    return inSameSchema(
        table, definition(table, condition) + "GRANT SELECT ON " + Sql.name(table) + " TO PUBLIC");
  }

  private static String inSameSchema(Table table, String statements) {
    return "SELECT tidemark_data.in_same_schema(%s, %s)"
        .formatted(Sql.literal(table.schema()), Sql.literal(statements));
  }

  /** For a promotion, once the last placeholder has gone. See {@code refuse-grant.sql}. */
  public void stopRefusingGrants() throws SQLException {
    session.execute(
        "DO " + Sql.literal(IF_POSSIBLE.formatted(Sql.literal(ReaderSchema.DROP_EVENT_TRIGGERS))));
  }

  public void removeFromHead() throws SQLException {
    remove(Sql.load(PlaceholderViews.class, "list-placeholders.sql"));
  }

  /**
   * Removes those whose schemas and names the query selects. A user's view on a placeholder is
   * treated like one on a dropped table.
   */
  void remove(String query, Object... parameters) throws SQLException {
    List<String> script =
        session.list(
            query,
            row ->
                FormerViews.setAside(
                    ReaderViews.NO_RELATION, row.getString(1), row.getString(2), List.of()),
            parameters);
    if (!script.isEmpty()) {
      session.execute(String.join(";\n", script));
      new FormerViews(session).reattach(Set.of(ReaderViews.NO_RELATION), Map.of());
    }
  }

  private static String definition(Table table, String condition) {
    String columns =
        table.columns().stream()
            .map(column -> Sql.name(column.name()) + " " + column.type())
            .collect(Collectors.joining(", "));
    return Sql.template(
        PlaceholderViews.class,
        "placeholder.sql",
        Map.of(
            "schema",
            Sql.name(table.schema()),
            "view",
            Sql.name(table),
            "name",
            Sql.literal(Sql.name(table)),
            "condition",
            condition,
            "columns",
            columns.isEmpty() ? "_tm_refuse bool" : columns));
  }

  private static String ifPossible(String statements) {
    return "DO " + Sql.literal(IF_POSSIBLE.formatted(Sql.literal(statements)));
  }
}
