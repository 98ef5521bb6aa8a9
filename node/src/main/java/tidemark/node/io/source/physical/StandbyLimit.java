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
  private static final long UNLIMITED_NANOS = Duration.ofMillis(100).toNanos();

  private final Session session;
  private final String slot;
  private final boolean hasSetting;
  private Lsn limit = Lsn.ZERO;
  private long askedNanos;

  StandbyLimit(Session session, String slot, int majorVersion) {
    this.session = session;
    this.slot = slot;
    hasSetting = majorVersion >= FIRST_VERSION_WITH_SETTING;
  }

  /** The limit, as far as it is below {@code wanted}. Asks the source only if it must. */
  long upTo(long wanted) throws SQLException {
    if (!hasSetting) {
      return wanted;
    }
    long now = System.nanoTime();
    if (limit.equals(Lsn.MAX) ? now - askedNanos > UNLIMITED_NANOS : limit.bits() < wanted) {
      limit = session.first(QUERY, row -> row.getString(1), slot).map(Lsn::parse).orElse(Lsn.MAX);
      askedNanos = System.nanoTime();
    }
    return Math.min(wanted, limit.bits());
  }
}
