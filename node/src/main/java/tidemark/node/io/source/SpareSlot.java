package tidemark.node.io.source;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.handover.SlotAdvancePace;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.objects.SourceObjects;
import tidemark.node.io.source.objects.WalReaders;

/**
 * A temporary copy of the slot, from which the slot is made again if something drops it. While no
 * walsender holds the slot it shows as inactive, and clean-up jobs drop such slots. A temporary one
 * is active for as long as its session lasts.
 *
 * <p>The copy follows the slot, and is never ahead of it. It has a session of its own, since any
 * error drops a session's temporary slots.
 */
public final class SpareSlot {
  private static final Logger LOG = LoggerFactory.getLogger(SpareSlot.class);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(5);

  /** A frozen capture must not keep the copy, which holds back WAL. */
  private static final String SETTINGS = "SET idle_session_timeout = '1min'";

  /** The last slot is left to resyncs, and to the source's other users. */
  private static final String COPY =
      """
      SELECT true FROM (
        SELECT pg_copy_logical_replication_slot(slot_name, ?::name, true) FROM pg_replication_slots
        WHERE slot_name = ?
          AND (SELECT count(*) FROM pg_replication_slots) + 1 < current_setting('max_replication_slots')::int) copied""";

  private static final String FOLLOW =
      """
      SELECT pg_replication_slot_advance(spare.slot_name, lasting.confirmed_flush_lsn)
      FROM pg_replication_slots spare, pg_replication_slots lasting
      WHERE spare.slot_name = ? AND lasting.slot_name = ? AND spare.confirmed_flush_lsn <= lasting.confirmed_flush_lsn
        AND (spare.confirmed_flush_lsn, spare.restart_lsn) < (lasting.confirmed_flush_lsn, lasting.restart_lsn)""";

  private static final String TO_RESTORE_FROM =
      """
      SELECT slot_name FROM pg_replication_slots
      WHERE starts_with(slot_name, ?) AND database = current_database() AND confirmed_flush_lsn IS NOT NULL
        AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ?)
        AND (SELECT count(*) FROM pg_replication_slots) < current_setting('max_replication_slots')::int
      ORDER BY confirmed_flush_lsn DESC LIMIT 1""";

  /** Gives a session on the source. */
  @FunctionalInterface
  public interface Opener {
    Session open(Scope scope, String purpose) throws SQLException;
  }

  private final Scope scope;
  private final String slot;
  private final Opener opener;
  private BooleanSupplier mayRestore;
  private Scope connection = new Scope();
  private Optional<Session> session = Optional.empty();
  private boolean isCopied;

  private SpareSlot(Scope scope, String slot, Opener opener, BooleanSupplier mayRestore) {
    this.scope = scope;
    this.slot = slot;
    this.opener = opener;
    this.mayRestore = mayRestore;
  }

  /**
   * Keeps a copy until the scope ends, whenever the source has a slot and a connection to spare. If
   * it has them now, the copy exists on return.
   *
   * @param mayRestore whether nothing counts on the slot's position, so that it can be made again
   *     at once. That may be at an earlier one.
   */
  public static SpareSlot keep(
      Scope scope, String slot, Opener opener, BooleanSupplier mayRestore) {
    SpareSlot spare = new SpareSlot(scope, slot, opener, mayRestore);
    Duration first = spare.update();
    scope.spawn(
        "spare slot",
        () -> {
          for (Duration pause = first; ; pause = spare.update()) {
            Thread.sleep(pause.toMillis());
          }
        });
    return spare;
  }

  /**
   * Comes before a walsender takes the slot. That ends the slot's holder, which must not be the
   * session that is just making it.
   */
  public synchronized void stopRestoring() {
    mayRestore = () -> false;
  }

  private synchronized void restoreIfAllowed(Session holder) throws SQLException {
    if (mayRestore.getAsBoolean()) {
      restore(holder, slot);
    }
  }

  /** Returns the pause before the next time. */
  private Duration update() {
    try {
      Session holder = session.isPresent() ? session.get() : connect();
      String name = WalReaders.sparePrefix(slot) + holder.backendPid();
      isCopied = isCopied || holder.queryBoolean(COPY, name, slot);
      restoreIfAllowed(holder);
      long began = System.nanoTime();
      holder.call(FOLLOW, name, slot);
      return SlotAdvancePace.pauseAfter(Duration.ofNanos(System.nanoTime() - began), false);
    } catch (SQLException e) {
      LOG.debug("there is no spare copy of the slot: {}", Database.firstLine(e));
      connection.close();
      scope.release(connection);
      session = Optional.empty();
      isCopied = false;
      return RETRY_PAUSE;
    }
  }

  private Session connect() throws SQLException {
    connection = scope.own(new Scope());
    Session opened = opener.open(connection, "spare slot");
    opened.execute(SETTINGS);
    session = Optional.of(opened.withNetworkTimeout(SlotAdvancePace.LONGEST_ADVANCE));
    return opened;
  }

  /** Makes the slot again if it is gone, and has a copy. Returns whether it did. */
  static boolean restore(Session session, String slot) throws SQLException {
    Optional<String> spare =
        session.texts(TO_RESTORE_FROM, WalReaders.sparePrefix(slot), slot).stream().findFirst();
    if (spare.isEmpty() || !SourceObjects.isIntact(session, slot)) {
      return false;
    }
    session.call(
        "SELECT pg_copy_logical_replication_slot(?::name, ?::name, false)", spare.get(), slot);
    LOG.warn("something has dropped replication slot {}; it is made again from its copy", slot);
    return true;
  }

  /**
   * A slot that was made as a copy lacks {@code failover}, without which no standby keeps it. The
   * session takes replication commands, and nothing holds the slot.
   */
  static void allowFailover(Session replication, String slot) throws SQLException {
    if (replication.queryBoolean(
        "SELECT to_jsonb(s) ->> 'failover' = 'false' FROM pg_replication_slots s WHERE slot_name = ?",
        slot)) {
      replication.execute("ALTER_REPLICATION_SLOT " + slot + " (FAILOVER)");
    }
  }
}
