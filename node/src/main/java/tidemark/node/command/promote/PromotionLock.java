package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import tidemark.core.ProblemException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * Lets only one command at a time promote a database, for as long as its sessions live.
 *
 * <p>An advisory lock would not do, since any reader could hold it. So the session claims the
 * database by its {@code application_name}, and then looks for other claims: of two that race, at
 * least one sees the other and backs off. Only sessions of roles that could promote the database
 * count.
 */
final class PromotionLock {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final String HOLDING = "tidemark promote steps";
  private static final String FENCING = HOLDING + " from the fence on";

  private static final String OTHER_PROMOTIONS =
      """
      SELECT pid::text FROM pg_stat_activity
      WHERE datname = current_database() AND pid <> pg_backend_pid() AND application_name ^@ ?
        AND (pg_has_role(usesysid, current_user, 'USAGE')
          OR pg_has_role(usesysid, (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark' AND ?), 'USAGE'))
      """;

  private PromotionLock() {}

  static void acquire(Session replica, DatabaseUri uri) throws SQLException, InterruptedException {
    acquire(replica, uri, true);
  }

  /** For a further session of the holder. The next promotion waits for that one too. */
  static void share(Session replica) throws SQLException {
    name(replica, HOLDING);
  }

  /** Takes the lock on the source, so that two sites are not promoted at once. */
  static void acquireOnSource(Session source, DatabaseUri uri)
      throws SQLException, InterruptedException {
    acquire(source, uri, false);
  }

  /** Tells the promotions of other sites whether the holder may fence at any moment. */
  static void announceFence(Session replica, boolean imminent) throws SQLException {
    name(replica, imminent ? FENCING : HOLDING);
  }

  static boolean isFenceAnnounced(Session replica) throws SQLException {
    return !replica.texts(OTHER_PROMOTIONS, FENCING, true).isEmpty();
  }

  private static void name(Session session, String name) throws SQLException {
    session.execute("SET application_name = " + Sql.literal(name));
  }

  private static void acquire(Session session, DatabaseUri uri, boolean replica)
      throws SQLException, InterruptedException {
    for (long since = System.nanoTime(); ; ) {
      name(session, HOLDING);
      List<String> rivals = session.texts(OTHER_PROMOTIONS, HOLDING, replica);
      if (rivals.isEmpty()) {
        return;
      }
      name(session, "tidemark promote");
      if (System.nanoTime() - since > TIMEOUT.toNanos()) {
        throw new ProblemException(
            "another promotion is running on " + uri,
            "That promotion's session is process " + rivals.get(0) + ".",
            "Wait for it. If it hangs, end it and that session.");
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(10, 100));
    }
  }
}
