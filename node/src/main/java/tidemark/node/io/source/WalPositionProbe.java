package tidemark.node.io.source;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.DatabaseSettings;

/** Asks a source where its WAL ends, and how much of it our slot retains. */
@FunctionalInterface
public interface WalPositionProbe {
  /**
   * One answer.
   *
   * @param sendable what a reader that keeps up is sure to be sent
   * @param isEndUnknown whether a reader that has all up to there may still lack old commits
   * @param retainedBytes absent without a slot, or once the source has given it up
   * @param limitBytes {@code max_slot_wal_keep_size}, if it is set
   * @param walsenderWait the lock that keeps the source from decoding, if there is one
   */
  record Reading(
      Lsn flushed,
      Lsn sendable,
      boolean isEndUnknown,
      Optional<Long> retainedBytes,
      Optional<Long> limitBytes,
      Optional<Problem> walsenderWait) {}

  Reading read() throws IOException, SQLException;

  /**
   * The slots that other replicators have left for the same replica, and that nothing reads. None
   * is dropped unasked: two replicas can have one address, such as "localhost".
   */
  default List<Problem> abandonedSlots() throws SQLException {
    return List.of();
  }

  default boolean isOn(Source.Incarnation run) throws SQLException {
    return true;
  }

  /** Where the WAL ends, if the source is in that run. */
  default Optional<Lsn> endIfOn(Source.Incarnation run) throws SQLException {
    return Optional.of(Lsn.MAX);
  }

  /** The source's settings; empty if they have changed so that only a new probe can tell them. */
  default Optional<DatabaseSettings> settings() throws SQLException {
    return Optional.of(DatabaseSettings.UNKNOWN);
  }
}
