package tidemark.node.io.replica.tables;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.storage.DeclaredIndexes;
import tidemark.node.io.replica.storage.TrustedNames;
import tidemark.node.io.replica.storage.UnfitIndex;

/**
 * Builds and drops indexes concurrently, and analyzes what autovacuum would not. A schema change
 * may cancel that at any moment.
 */
final class RealIndexBuilder {
  private static final long PAUSE_MILLIS = 250;
  private static final String CANCELLED = "57014";

  private static final String SETTINGS = "SET maintenance_work_mem = '256MB'";

  private static final int PAUSES_PER_LOOK_AT_PARENTS = 40;

  /**
   * {@code isDeclared} says that it is among the source's definitions, and not just its catalog.
   */
  private record Missing(String definition, boolean isDeclared) {}

  /** It {@code waits} for the batch that has failed on it. */
  private record UsersIndex(String name, String definition, boolean waits) {}

  private final Session session;
  private final CatalogVersions catalogs;
  private final DeclaredIndexes declared;

  /** The tables whose indexes may differ from their definitions. */
  private final Set<Integer> due = new LinkedHashSet<>();

  private final Set<String> unanalyzed = new LinkedHashSet<>();

  /** Those among them whose rows autovacuum has not counted, since a generation has had them. */
  private final Set<String> unvacuumed = new HashSet<>();

  private long catalogNumber = -1;
  private long extensions;
  private Catalog catalog = Catalog.EMPTY;
  private Map<Integer, Table> tables = Map.of();

  RealIndexBuilder(Session session, Optional<DeclaredIndexes.Backup> backup) throws Exception {
    declared = new DeclaredIndexes(session, backup, Sql.load(getClass(), "declared.sql"));
    this.session = session;
    catalogs = new CatalogVersions(session);
  }

  void run() throws Exception {
    session.execute(SETTINGS);
    session.execute(
        "UPDATE tidemark_data.users_index SET problem = NULL WHERE problem IS NOT NULL");
    for (long pauses = 0; ; pauses++) {
      followCatalog();
      followDeclarations();
      takeRequests();
      for (int id : List.copyOf(due)) {
        if (!catalog.closed().containsKey(id) && due.remove(id) && tables.containsKey(id)) {
          tryToReconcile(tables.get(id));
        }
      }
      if (pauses % PAUSES_PER_LOOK_AT_PARENTS == 0) {
        unanalyzed.addAll(session.texts("SELECT tidemark_data.stale_parents()"));
      }
      analyze();
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  private void followDeclarations() throws Exception {
    try {
      declared.reconcile(catalog, catalogNumber);
    } catch (SQLException e) {
      if (!isInterruption(e)) {
        throw e;
      }
    }
  }

  private void takeRequests() throws SQLException {
    session.list(
        "WITH ended AS (DELETE FROM tidemark_data.begun_index) DELETE FROM tidemark_data.upkeep RETURNING object,"
            + " (SELECT relation::text FROM tidemark_data.real_table WHERE id = object AND needs_analyze), needs_vacuum",
        row -> {
          String table = row.getString(2);
          if (table != null && row.getBoolean(3)) {
            unvacuumed.add(table);
          }
          return table == null ? due.add(row.getInt(1)) : unanalyzed.add(table);
        });
  }

  /** A table that has been renamed or dropped meanwhile is left to the next occasion. */
  private void analyze() throws SQLException {
    for (String table : unanalyzed) {
      try {
        session.execute("ANALYZE (SKIP_LOCKED) " + table);
        if (unvacuumed.remove(table)) {
          session.execute("VACUUM (SKIP_LOCKED, TRUNCATE off) " + table);
        }
      } catch (SQLException e) {
        if (!isInterruption(e) && !Database.isRejection(e)) {
          throw e;
        }
      }
    }
    unanalyzed.clear();
  }

  private static boolean isInterruption(SQLException failure) {
    return CANCELLED.equals(failure.getSQLState()) || Database.isLockWait(failure);
  }

  private void followCatalog() throws SQLException {
    // An index that was left out may have needed an extension.
    long installed = session.number("SELECT sum(oid::int8)::int8 FROM pg_extension");
    if (installed != extensions) {
      due.addAll(tables.keySet());
      extensions = installed;
    }
    Optional<CatalogVersions.Entry> latest = catalogs.latestAfter(catalogNumber);
    if (latest.isPresent()) {
      due.addAll(
          session.list(
              "SELECT DISTINCT unnest(touched) FROM tidemark_data.catalog WHERE number > ?",
              row -> row.getInt(1),
              catalogNumber));
      catalog = latest.get().catalog();
      catalog.tables().stream()
          .filter(table -> !table.equals(tables.get(table.id())))
          .forEach(table -> due.add(table.id()));
      tables = catalog.tablesById();
      catalogNumber = latest.get().number();
    }
  }

  private boolean isCurrent(Table table) throws SQLException {
    followCatalog();
    return table.equals(tables.get(table.id())) && !catalog.closed().containsKey(table.id());
  }

  private void tryToReconcile(Table table) throws SQLException {
    try {
      reconcile(table);
    } catch (SQLException e) {
      boolean isOvertaken = isInterruption(e) || (Database.isRejection(e) && !isCurrent(table));
      if (!isOvertaken && !"2BP01".equals(e.getSQLState())) {
        throw e;
      }
      due.add(table.id());
    }
  }

  private void reconcile(Table table) throws SQLException {
    dropSpent(table);
    for (String key :
        session.texts(
            "SELECT definition FROM tidemark_data.missing_key JOIN tidemark_data.real_table USING (relation) WHERE id = ?",
            table.id())) {
      String name = RealStorage.newName("index");
      if (tryToBuild(table, "", name, key).isEmpty()) {
        session.call("SELECT tidemark_data.finish_built_key(?, ?::name, ?)", table.id(), name, key);
      }
    }
    for (Missing index :
        session.list(
            "SELECT * FROM tidemark_data.unbuilt_indexes(?, ?)",
            row -> new Missing(row.getString(1), row.getBoolean(2)),
            table.id(),
            table.indexes().toArray(String[]::new))) {
      build(table, index);
    }
    for (UsersIndex index :
        session.list(
            "SELECT name, definition, rejected_at = (SELECT max(lsn) FROM tidemark.consistent)"
                + " FROM tidemark_data.users_index WHERE object = ? AND problem IS NULL",
            row -> new UsersIndex(row.getString(1), row.getString(2), row.getBoolean(3)),
            table.id())) {
      if (index.waits()) {
        due.add(table.id());
      } else {
        buildAgain(table, index);
      }
    }
  }

  private void build(Table table, Missing index) throws SQLException {
    String name = RealStorage.newName("index");
    String check =
        index.isDeclared()
            ? "SELECT tidemark_data.require_safe_index(%d, %s)"
                .formatted(table.id(), Sql.literal(index.definition()))
            : TrustedNames.in(index.definition());
    if (tryToBuild(table, check, name, index.definition()).isEmpty()) {
      session.call(
          "SELECT tidemark_data.finish_index(?, ?, ?)", table.id(), name, index.definition());
    }
  }

  /**
   * It has a name of Tidemark's until it is valid, so that a failed build can be told from a
   * user's.
   */
  private void buildAgain(Table table, UsersIndex index) throws SQLException {
    String name = RealStorage.newName("users");
    Optional<String> problem =
        tryToBuild(table, TrustedNames.in(index.definition()), name, index.definition());
    session.call(
        "SELECT tidemark_data.finish_users_index(?, ?, ?, ?)",
        table.id(),
        name,
        index.name(),
        problem.orElse(""));
  }

  /** Returns why the server has rejected the index, if it has. */
  private Optional<String> tryToBuild(Table table, String check, String name, String definition)
      throws SQLException {
    if (!isCurrent(table)) {
      throw new SQLException("the table has been changed", CANCELLED);
    }
    try {
      session.call("SELECT tidemark_data.begin_index(?, ?)", table.id(), definition);
      session.execute(check);
      session.execute(new RealStorage(table).createIndex("CONCURRENTLY", name, definition));
      return Optional.empty();
    } catch (SQLException e) {
      if (!Database.isRejection(e) || !isCurrent(table)) {
        throw e;
      }
      UnfitIndex.leaveOut(table, definition, e);
      dropSpent(table);
      return Optional.of(Database.firstLine(e));
    }
  }

  private void dropSpent(Table table) throws SQLException {
    for (String index : session.texts("SELECT tidemark_data.spent_indexes(?)::text", table.id())) {
      session.execute("DROP INDEX CONCURRENTLY IF EXISTS " + index);
    }
  }
}
