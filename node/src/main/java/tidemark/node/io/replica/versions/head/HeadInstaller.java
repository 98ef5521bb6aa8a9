package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import tidemark.core.ProblemException;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.AdvisoryLocks;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.ReplicaSuitability;
import tidemark.node.io.replica.SiteLocaleCheck;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.versions.view.PlaceholderViews;

/** Installs a head in an empty database. */
public final class HeadInstaller {
  /** If a reader has the lock, one of two installations fails, and is tried again. */
  private static final String AWAIT_OTHER_INSTALLER =
      """
      SELECT CASE WHEN to_regclass('tidemark_data.head') IS NOT NULL THEN NULL WHEN pg_try_advisory_xact_lock(key) THEN NULL
        WHEN %s THEN pg_advisory_xact_lock(key)::text END
      FROM hashtext('tidemark head') key
      """
          .formatted(AdvisoryLocks.heldByInstaller("key"));

  private HeadInstaller() {}

  /** Leaves its transaction open. */
  static void beginByInstalling(Session session, DatabaseUri uri, HeadLayout layout)
      throws SQLException {
    session.execute("BEGIN; " + AWAIT_OTHER_INSTALLER);
    if (!session.hasRelation("tidemark_data.head")
        && new ReplicaSuitability(session).contents().isEmpty()) {
      new SiteLocaleCheck(layout.site()).admit(uri, session);
      session.withNetworkTimeout(HeadSession.NETWORK_TIMEOUT).execute(layout.install());
    }
  }

  /**
   * For the time in which no gate looks after the heads: installs one that has come back empty, and
   * has it refuse these tables with 40001, and not deny them.
   */
  public static void holdNames(Session session, DatabaseUri uri, HeadLayout layout, Catalog catalog)
      throws SQLException {
    beginByInstalling(session.withNetworkTimeout(HeadSession.NETWORK_TIMEOUT), uri, layout);
    if (session.hasRelation("tidemark_data.head")
        && session.queryBoolean(
            "SELECT replicator = ? AND catalog = ? FROM tidemark_data.head FOR UPDATE",
            layout.replicator(),
            Json.write(Catalog.EMPTY))) {
      PlaceholderViews placeholders = new PlaceholderViews(session);
      List<Table> missing = placeholders.missing(catalog, relation -> true);
      List<Table> some =
          missing.subList(0, Math.min(LockBudget.placeholders(session), missing.size()));
      session.execute(PlaceholderViews.openSchemas(some));
      placeholders.createOnHead(some);
    }
    session.execute("COMMIT");
  }

  /** Refuses a database that is not this replicator's head, and adds what a restored one lacks. */
  static void admit(Session session, DatabaseUri uri, HeadLayout layout, Duration networkTimeout)
      throws SQLException {
    PromotedCheck.refuse(session, uri, false);
    Installation.requireRestored(session);
    // A gate that is lost in the middle of a transaction must not keep its successor waiting.
    session.execute("SET idle_in_transaction_session_timeout = " + networkTimeout.toMillis());
    if (!session.hasRelation("tidemark_data.head")
        || !session.queryBoolean(
            "SELECT replicator = ? FROM tidemark_data.head", layout.replicator())) {
      throw new ProblemException(
          "the head at " + uri + " is not empty",
          "The database is not a head of this replicator.",
          "Give it a new database.");
    }
    Installation.requireReadable(session, "head");
    RestoredHead.refuse(session, uri);
    new HeadPlan(session, uri, layout.site().shards()).adopt(layout.plan());
    // At each connection, since a dump has none of these.
    ensure(session, "SELECT tidemark_data.set_isolation_level()");
    ensure(session, HeadLayout.labelFunctionsThatFollowSettings("STABLE"));
    ensure(session, "SELECT tidemark.copy_coercions(), tidemark_data.arm_dump_guard()");
  }

  /**
   * Runs a statement that changes only what is still missing. A gate has two sessions with a head
   * that may be a spare. If both make the same change, one fails once the other has committed.
   */
  private static void ensure(Session session, String statement) throws SQLException {
    try {
      session.execute(statement);
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      session.execute(statement);
    }
  }
}
