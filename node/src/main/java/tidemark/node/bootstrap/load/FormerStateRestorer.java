package tidemark.node.bootstrap.load;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.FormerState;
import tidemark.node.io.replica.ddl.RetiredObjects;
import tidemark.node.io.replica.ddl.ReversibleScript;
import tidemark.node.io.replica.versions.VersionScripts;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.view.ReaderViews;
import tidemark.node.io.replica.versions.view.ShardView;

/**
 * Takes a copy back from an unfinished sync to its {@link FormerState}, for a promotion that has
 * fenced it. No row of a table is read or written. It takes a transaction for each table, and if it
 * is interrupted it can start over.
 */
public record FormerStateRestorer(Session session, boolean behindHead) {
  /** The fence forbids any change of that row. */
  private static final String SET_SETUP =
      "ALTER TABLE tidemark_data.setup DISABLE TRIGGER promoted; UPDATE tidemark_data.setup SET setup = %s;"
          + " ALTER TABLE tidemark_data.setup ENABLE TRIGGER promoted";

  private static final String STORAGE_BACK =
      """
      SELECT string_agg(format('ALTER TABLE %s SET SCHEMA tidemark_data', part::regclass), '; ')
      FROM tidemark_data.former_object JOIN pg_class c ON c.oid = object,
        LATERAL (SELECT object UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = object) parts(part)
      WHERE kind = 'TABLE' GROUP BY object
      UNION ALL
      SELECT format('ALTER SCHEMA %I RENAME TO %I', nspname, name)
      FROM tidemark_data.former_object JOIN pg_namespace n ON n.oid = object WHERE kind = 'SCHEMA' AND nspname <> name
      """;

  /** For each type and collation: its kind, its present name, and the schema that it was in. */
  private static final String TYPES =
      """
      SELECT kind, format('%I.%I', nspname, now.name), quote_ident((parse_ident(f.name))[1]), f.name
      FROM tidemark_data.former_object f
      JOIN (
        SELECT 'TYPE', oid, typname, typnamespace FROM pg_type
        UNION ALL SELECT 'COLLATION', oid, collname, collnamespace FROM pg_collation) now(kind, object, name, schema)
        USING (kind, object)
      JOIN pg_namespace n ON n.oid = schema
      WHERE nspname <> (parse_ident(f.name))[1]
      """;

  private record MovedType(String kind, String present, String schema, String former) {}

  public void run() throws SQLException {
    FormerState former = new FormerState(session);
    session.execute("BEGIN; " + SET_SETUP.formatted("NULL"));
    noteTypesOfTheSync();
    former.restoreBookkeeping();
    session.execute("COMMIT");

    CatalogVersions.Entry latest = new CatalogVersions(session).latest();
    Catalog shown = behindHead ? Catalog.EMPTY : latest.catalog();
    ReaderViews views = new ReaderViews(new CatalogDiff(Catalog.EMPTY, shown, Set.of()));
    executeEach(views.clear(session));
    executeEach(session.texts(VersionScripts.leftovers(Set.of())));
    restoreTypes();
    executeEach(session.texts(STORAGE_BACK));
    for (Table table : latest.catalog().tables()) {
      TableLayout layout = new TableLayout(table);
      session.execute(layout.routines().drop() + "; " + layout.routines().create());
      if (behindHead) {
        createView(new ShardView(table).create(latest.catalog(), latest.since()));
      }
    }
    for (String view : views.replace(session, id -> latest.since()).values()) {
      createView(view);
    }

    session.execute("BEGIN");
    views.reattachAfterReplacing(session);
    session.execute(SET_SETUP.formatted("(SELECT setup FROM tidemark_data.former)"));
    former.forget();
    session.execute(TypeBuilder.FINISH + "; COMMIT");
  }

  /** The catalog that names them is about to be replaced. */
  private void noteTypesOfTheSync() throws SQLException {
    Optional<CatalogVersions.Entry> entry = new CatalogVersions(session).latestAfter(-1);
    for (UserType type : entry.map(found -> found.catalog().types()).orElse(List.of())) {
      if (type.own()) {
        session.execute(TypeBuilder.noteUncatalogued(type));
      }
    }
  }

  private void restoreTypes() throws SQLException {
    for (String type : session.texts("SELECT DISTINCT name FROM tidemark_data.uncatalogued_type")) {
      String[] kindAndName = type.split(" ", 2);
      retireUnlessFormer(kindAndName[0], kindAndName[1]);
    }
    for (MovedType type :
        session.list(
            TYPES,
            row ->
                new MovedType(
                    row.getString(1), row.getString(2), row.getString(3), row.getString(4)))) {
      retireUnlessFormer(type.kind(), type.former());
      session.execute(
          "CREATE SCHEMA IF NOT EXISTS %s; %s"
              .formatted(
                  type.schema(), RetiredObjects.move(type.kind(), type.present(), type.schema())));
    }
  }

  private void retireUnlessFormer(String kind, String name) throws SQLException {
    for (String object :
        session.texts(
            "SELECT found FROM CAST(%s(?) AS oid) found WHERE found IS NOT NULL AND found NOT IN (SELECT object FROM tidemark_data.former_object)"
                .formatted(FormerState.lookUp(kind)),
            name)) {
      ReversibleScript steps = new ReversibleScript();
      new RetiredObjects(Lsn.ZERO, Long.parseLong(object)).retire(kind, 0, List.of(name), steps);
      session.execute(steps.forward());
    }
  }

  /** A view only passes its grants and its dependents on. The table is promoted without it too. */
  private void createView(String script) throws SQLException {
    try {
      session.execute(script);
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
    }
  }

  private void executeEach(List<String> scripts) throws SQLException {
    for (String script : scripts) {
      session.execute(script);
    }
  }
}
