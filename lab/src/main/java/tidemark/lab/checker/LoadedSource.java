package tidemark.lab.checker;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import tidemark.core.log.Lsn;

/** A source under an open-loop load, and all that the lab needs to know about it. */
public interface LoadedSource extends AutoCloseable {
  /** What to give Tidemark as its source. */
  String uri();

  /** Entries for the cluster file's {@code [plan]}: a table's name, and channels such as "0-11". */
  default Map<String, String> plan(int channels) {
    return Map.of();
  }

  /** Starts committing on schedule. May be called again after {@link #stopLoad}. */
  void startLoad();

  /**
   * Stops the load, and returns once every commit has been reported to the listeners.
   *
   * @return an LSN that covers every commit and that the replica will reach
   */
  Lsn stopLoad();

  /** Commits this many transactions as fast as possible; returns as {@link #stopLoad} does. */
  Lsn buildBacklog(long transactions);

  Counts counts();

  /** Reports every later commit to the listener: from any thread, in any order, maybe late. */
  void onCommit(CommitListener listener);

  ReadOracle oracle();

  @Override
  void close();

  /** The clock of scheduled times: wall-clock microseconds since 1970. */
  static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /**
   * Totals since the source was made.
   *
   * @param offered transactions whose scheduled commit has come, without those meant to abort
   * @param rows row changes of the committed transactions
   */
  record Counts(long offered, long committed, long rows) {}

  /** Takes primitives, since it is called for every transaction. */
  @FunctionalInterface
  interface CommitListener {
    void committed(long commitLsn, long scheduledMicros);
  }
}
