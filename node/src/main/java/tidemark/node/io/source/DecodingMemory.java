package tidemark.node.io.source;

import java.sql.SQLException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;

/**
 * Raises {@code logical_decoding_work_mem} while a transaction has very many savepoints. Before 17,
 * PostgreSQL spills them one by one, and searches all of them each time.
 */
final class DecodingMemory {
  private static final Logger LOG = LoggerFactory.getLogger(DecodingMemory.class);
  private static final int MOST_KILOBYTES = 1 << 20;
  private static final int GROWTH = 4;

  /** So many spilled subtransactions show how large they are. */
  private static final int SAMPLE = 200;

  /** Of larger ones, too few would fit in any case. */
  private static final int SMALL_BYTES = 32 << 10;

  /** A search of fewer takes little time. */
  private static final int MANY = 10_000;

  private static final String SPILLS =
      """
      SELECT active_pid, spill_txns, spill_bytes, restart_lsn::text, pg_current_wal_flush_lsn()::text,
             (pg_size_bytes(current_setting('logical_decoding_work_mem')) >> 10)::int
      FROM pg_replication_slots JOIN pg_stat_replication_slots USING (slot_name)
      WHERE slot_name = ? AND active AND restart_lsn IS NOT NULL
        AND current_setting('server_version_num')::int < 170000""";

  private record Spills(
      int pid, long transactions, long bytes, Lsn restart, Lsn flushed, int usualKilobytes) {}

  private Optional<Spills> earlier = Optional.empty();
  private Optional<Spills> atLastRaise = Optional.empty();
  private volatile int kilobytes;

  /** What a decoding session needs at least; zero if the source's own setting will do. */
  int kilobytes() {
    return kilobytes;
  }

  /** Gives the session the source's own setting, or this much if that is more. */
  static void allow(Session session, int kilobytes) throws SQLException {
    session.call(
        "SELECT set_config(name, greatest(reset_val::int, ?::int)::text, false) FROM pg_settings"
            + " WHERE name = 'logical_decoding_work_mem'",
        kilobytes);
  }

  /** Looks at what the slot's walsender has spilled. To be called every second or so. */
  void poll(Session session, String slot) throws SQLException {
    Session.RowReader<Spills> reader =
        row ->
            new Spills(
                row.getInt(1),
                row.getLong(2),
                row.getLong(3),
                Lsn.parse(row.getString(4)),
                Lsn.parse(row.getString(5)),
                row.getInt(6));
    session.first(SPILLS, reader, slot).ifPresent(this::observe);
  }

  private synchronized void observe(Spills now) {
    if (atLastRaise.filter(then -> now.restart().covers(then.flushed())).isPresent()) {
      atLastRaise = Optional.empty(); // That transaction has ended.
      kilobytes = 0;
    }
    Spills before = earlier.filter(then -> then.pid() == now.pid()).orElse(now);
    long spilled = now.transactions() - before.transactions();
    long bytes = now.bytes() - before.bytes();
    boolean areSmall = bytes <= spilled * SMALL_BYTES;
    earlier = Optional.of(areSmall ? before : now);
    int present = Math.max(kilobytes, now.usualKilobytes());
    long inMemory = bytes > 0 ? present * 1024L * spilled / bytes : 0;
    boolean areMany = areSmall && spilled >= SAMPLE && inMemory + spilled >= MANY;
    boolean isBeingReplaced = atLastRaise.filter(then -> then.pid() == now.pid()).isPresent();
    if (areMany && present < MOST_KILOBYTES && !isBeingReplaced) {
      atLastRaise = Optional.of(now);
      kilobytes = Math.min(GROWTH * present, MOST_KILOBYTES);
      LOG.info(
          "a transaction has very many savepoints, so the walsender may use {} kB until it has ended",
          kilobytes);
    }
  }
}
