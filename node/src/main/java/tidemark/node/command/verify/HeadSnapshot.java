package tidemark.node.command.verify;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import tidemark.core.log.Lsn;
import tidemark.core.switchover.LsnEra;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/**
 * One reader's transaction on a site's active head. A head's snapshot cannot be shared, since its
 * shards' snapshots belong to it, so all queries run in this one and release their locks by a
 * savepoint.
 */
record HeadSnapshot(DatabaseUri uri, Session session, Lsn lsn) {
  private static final long POLL_MILLIS = 20;

  /** The first query that reaches a shard fixes the shard's snapshot. */
  private static final String TOUCH_EACH_SHARD = "SELECT count(*) FROM tidemark_data.served";

  /** Begins once the head shows at least this LSN. It waits for as long as the head moves. */
  static HeadSnapshot take(Scope scope, Site site, Lsn least, Duration timeout)
      throws SQLException, InterruptedException {
    SQLException failure = new SQLException("the site has no head");
    for (DatabaseUri uri : site.heads()) {
      try {
        Session session =
            new Database("head", uri).open(scope, "verify").withNetworkTimeout(timeout);
        awaitLsn(session, least, timeout);
        session.execute(Sql.BEGIN_SNAPSHOT);
        Lsn lsn = LsnEra.position(session.lsn("SELECT tidemark.consistent_lsn()"));
        session.execute("SAVEPOINT unlocked");
        HeadSnapshot snapshot = new HeadSnapshot(uri, session, lsn);
        snapshot.query(own -> own.number(TOUCH_EACH_SHARD));
        session.withNetworkTimeout(Duration.ZERO);
        return snapshot;
      } catch (SQLException e) {
        failure = e; // A spare head refuses.
      }
    }
    throw failure;
  }

  synchronized <T> T query(ComparedDatabase.Query<T> query) throws SQLException {
    try {
      return query.run(session);
    } catch (IOException e) {
      throw new SQLException(e.getMessage(), e);
    } finally {
      if (!session.connection().isClosed()) {
        session.execute("ROLLBACK TO unlocked");
      }
    }
  }

  private static void awaitLsn(Session session, Lsn least, Duration timeout)
      throws SQLException, InterruptedException {
    long movedNanos = System.nanoTime();
    for (Lsn last = Lsn.ZERO; !last.covers(least); Thread.sleep(POLL_MILLIS)) {
      Lsn now = LsnEra.position(session.lsn("SELECT tidemark.consistent_lsn()"));
      movedNanos = now.equals(last) ? movedNanos : System.nanoTime();
      last = now;
      if (System.nanoTime() - movedNanos > timeout.toNanos()) {
        throw new SQLException(
            "the head is stalled at %s, and has not reached %s".formatted(now, least), "55000");
      }
    }
  }
}
