package tidemark.node.bootstrap.inplace;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.promotion.GeneratedInPlace;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.SwitchoverRecord;
import tidemark.node.io.source.objects.SourceRemoval;
import tidemark.node.io.source.objects.SourceStop;

/**
 * Has a closed source refuse writes and queries table by table, so that it can take connections
 * again. libpq tries a second host only if the first lets it in and says that it is read-only.
 *
 * <p>A closed database admits no one, so it has to be opened before its tables can be altered.
 * Meanwhile {@code session_preload_libraries} names a library that does not exist. That fails every
 * login but a superuser's that overrides the setting.
 */
public record Seal(DatabaseUri uri) {
  private static final String SETTING = "session_preload_libraries";
  private static final String NO_LIBRARY = "closed_for_a_tidemark_switchover";

  /** The step of the {@link Workspace} that proves the seal. It goes when the seal is lifted. */
  private static final String SEALING = "sealing ";

  /** Whether no client has been let in since the source had this {@link SourceStop#version}. */
  public boolean hasStayedClosed(String stop) throws SQLException {
    try (Scope scope = new Scope()) {
      SourceStop outside = SourceStop.connect(scope, uri, Workspace.PURPOSE);
      return outside.version().equals(stop) || isBarred(outside.session());
    }
  }

  /**
   * Whether the seal for this slot is whole and has not been lifted, or the database has gone on to
   * be a replica of that switchover. One that has been promoted since has had writes of its own.
   */
  public boolean holds(String installation, SwitchoverRecord switchover) throws SQLException {
    try (Scope scope = new Scope()) {
      return holdsOn(
          Database.replica(overridingTheBar()).open(scope, "check"), installation, switchover);
    }
  }

  static boolean holdsOn(Session session, String installation, SwitchoverRecord switchover)
      throws SQLException {
    boolean isPromoted = PromotedCheck.isPromoted(session);
    if (Workspace.hasFinished(session, SEALING + installation)) {
      return !isPromoted || !Workspace.hasFinished(session, InPlaceSync.SETTING_ASIDE);
    }
    if (session.hasRelation("tidemark_switchover.finished")
        && !session.hasRelation("tidemark_switchover.revoked")) {
      throw new ProblemException(
          "an older release has begun this switchover",
          "Its seal leaves no proof that it has held.",
          "Finish the switchover with that release, and upgrade then.");
    }
    return !isPromoted
        && SwitchoverRecord.on(session)
            .filter(found -> found.after().equals(switchover.after()))
            .isPresent();
  }

  /** For an operator whose new primary is lost. */
  public String howToLift() {
    return ("To make the old source writable again before step convert, without the new primary's"
            + " commits, run this in another database of its server: ALTER DATABASE %1$s"
            + " ALLOW_CONNECTIONS true; ALTER DATABASE %1$s RESET %2$s; ALTER DATABASE %1$s"
            + " RESET default_transaction_read_only; and then this in the database itself, if"
            + " it has that schema: BEGIN READ WRITE; SELECT"
            + " tidemark_switchover.restore_sequences(),"
            + " tidemark_switchover.restore_large_objects(); DROP SCHEMA tidemark_switchover CASCADE; COMMIT;")
        .formatted(Sql.name(uri.database()), SETTING);
  }

  private boolean isBarred(Session outside) throws SQLException {
    return outside.queryBoolean(
        "SELECT ? = ANY (setconfig) FROM pg_db_role_setting JOIN pg_database d ON d.oid ="
            + " setdatabase WHERE datname = ? AND setrole = 0",
        SETTING + "=" + NO_LIBRARY,
        uri.database());
  }

  /**
   * What the old source had at its end.
   *
   * @param endOfWal no site has published an LSN above this, or ever will
   * @param objects see {@link Workspace#objectsOf}
   * @param unpromoted the rows of {@code unpromoted.sql}
   */
  public record Sealed(
      Lsn endOfWal,
      Map<String, Integer> objects,
      List<String> unpromoted,
      List<String> cutoffGrants) {
    /** Gives a promoted database what it still lacks of this one. It may be repeated. */
    public void complete(Session promoted) throws SQLException {
      if (!unpromoted.isEmpty()) {
        promoted.execute(GeneratedInPlace.function("pg_temp"));
        promoted.execute(Sql.load(Seal.class, "complete.sql"));
        Workspace.runInOrder(promoted, unpromoted);
      }
      promoted.execute(Sql.load(Seal.class, "reunite.sql"));
      promoted.execute(Sql.load(Seal.class, "bypass-former-views.sql"));
    }
  }

  /**
   * Drops the slot of this name, and seals the tables. Clients stay out until {@link #admit}.
   *
   * @param keepsLargeObjects whether they stay as this database's own
   */
  public Sealed apply(String installation, boolean keepsLargeObjects) throws SQLException {
    try (Scope scope = new Scope()) {
      SourceStop.connect(scope, uri, Workspace.PURPOSE)
          .session()
          .execute(
              """
              BEGIN; ALTER DATABASE %1$s SET %2$s = %3$s; ALTER DATABASE %1$s SET default_transaction_read_only = on;
              ALTER DATABASE %1$s ALLOW_CONNECTIONS true; COMMIT
              """
                  .formatted(Sql.name(uri.database()), SETTING, NO_LIBRARY));
      Workspace workspace = new Workspace(scope, overridingTheBar(), 1);
      Session session = workspace.session();
      workspace.endSessions("true");
      session.execute("SET deadlock_timeout = '10ms'"); // For an autovacuum that starts now.
      SourceRemoval.stopWatching(session, installation);
      Lsn end = session.lsn("SELECT pg_current_wal_insert_lsn()");
      workspace.install();
      workspace.runInOrder(
          Sql.template(Seal.class, "unsealed.sql", Map.of("ours", Workspace.OWN_SCHEMAS)));
      workspace.runInOrder(
          Sql.template(Seal.class, "seal-reads.sql", Map.of("ours", Workspace.OWN_SCHEMAS)));
      session.execute(
          Sql.template(Seal.class, "seal-sequences.sql", Map.of("ours", Workspace.OWN_SCHEMAS)));
      if (!keepsLargeObjects) {
        session.execute(Sql.load(Seal.class, "seal-large-objects.sql"));
      }
      session.execute(Sql.load(Seal.class, "seal-creation.sql"));
      session.execute(Sql.load(Seal.class, "wrap-large-objects.sql"));
      session.execute(Sql.load(Seal.class, "seal-lsn.sql"));
      workspace.finish(SEALING + installation);
      workspace.flush();
      return new Sealed(
          end,
          Workspace.objectsOf(session),
          session.texts(Sql.load(Seal.class, "unpromoted.sql")),
          session.texts(Sql.load(Seal.class, "cutoff-grants.sql")));
    }
  }

  private DatabaseUri overridingTheBar() {
    Map<String, String> keywords = new HashMap<>(uri.keywords());
    keywords.merge("options", "-c " + SETTING + "=", (own, ours) -> own + " " + ours);
    return new DatabaseUri(keywords);
  }

  /** Lets clients into the sealed database. */
  public void admit() throws SQLException {
    try (Scope scope = new Scope()) {
      Session outside = SourceStop.connect(scope, uri, Workspace.PURPOSE).session();
      if (isBarred(outside)) {
        outside.execute("ALTER DATABASE %s RESET %s".formatted(Sql.name(uri.database()), SETTING));
      }
    }
  }
}
