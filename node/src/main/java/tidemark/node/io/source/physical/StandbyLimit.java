package tidemark.node.io.source.physical;

import java.sql.SQLException;
import java.time.Duration;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * How far {@code synchronized_standby_slots} lets the WAL be decoded. A logical walsender obeys
 * that setting by itself, but a physical one ignores it.
 */
final class StandbyLimit {
  private static final String QUERY = Sql.load(StandbyLimit.class, "standby-limit.sql");
  private static final int FIRST_VERSION_WITH_SETTING = 17;

  /** For this long an answer that there is no limit is trusted, although the setting can change. */
  private static final long UNLIMITED_NANOS = Duration.ofMillis(200).toNanos();

  private static final Duration ASKING_INTERVAL = Duration.ofMillis(100);

  /** A source that has written nothing for this long is left alone. */
  private static final long IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  private record Answer(Lsn limit, long askedNanos) {}

  private final Session session;
  private final String slot;
  private final boolean hasSetting;
  private volatile Answer latest = new Answer(Lsn.ZERO, 0);
  private volatile long wantedNanos = System.nanoTime();

  StandbyLimit(Session session, String slot) throws SQLException {
    this.session = session;
    this.slot = slot;
    hasSetting =
        session.connection().getMetaData().getDatabaseMajorVersion() >= FIRST_VERSION_WITH_SETTING;
  }

  /** The limit, as far as it is below {@code wanted}. Asks the source only if it must. */
  long upTo(long wanted) throws SQLException {
    if (!hasSetting) {
      return wanted;
    }
    long now = System.nanoTime();
    wantedNanos = now;
    Answer known = latest;
    if (known.limit().equals(Lsn.MAX)
        ? now - known.askedNanos() > UNLIMITED_NANOS
        : known.limit().bits() < wanted) {
      known = ask();
    }
    return Math.min(wanted, known.limit().bits());
  }

  /** Renews the answer that there is no limit, so that no commit has to wait for it. */
  void keepAsking() throws InterruptedException {
    try {
      for (; hasSetting; Thread.sleep(ASKING_INTERVAL.toMillis())) {
        if (latest.limit().equals(Lsn.MAX) && System.nanoTime() - wantedNanos < IDLE_NANOS) {
          ask();
        }
      }
    } catch (SQLException e) {
      // The answer grows old, and the decoder meets the same error when it asks.
    }
  }

  private synchronized Answer ask() throws SQLException {
    long now = System.nanoTime();
    Answer answer =
        new Answer(
            session.first(QUERY, row -> row.getString(1), slot).map(Lsn::parse).orElse(Lsn.MAX),
            now);
    latest = answer;
    return answer;
  }
}
