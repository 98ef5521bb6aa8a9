package tidemark.node.bootstrap.setup;

import java.util.Objects;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.WalFingerprint;

/**
 * Capture's record in ZooKeeper that this incarnation of the source has the WAL that the queues
 * hold. Rows may be read from no other incarnation.
 *
 * @param knownCommit a recent commit, which the source must still have at the next connection
 * @param copied how far the copies had applied when they were last asked
 * @param amidLargeTransaction a hint for the next capture, on how best to read
 * @param shared how far every copy without a stored receipt is known to share the source's history
 */
public record VerifiedSourceRecord(
    Source.Incarnation incarnation,
    WalFingerprint.KnownCommit knownCommit,
    Lsn copied,
    boolean amidLargeTransaction,
    TimedLsn shared) {
  private static final String PATH = Znodes.VERIFIED_SOURCE;

  public VerifiedSourceRecord {
    shared = Objects.requireNonNullElse(shared, knownCommit.commit());
  }

  public static Optional<VerifiedSourceRecord> read(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, VerifiedSourceRecord.class);
  }

  /** New queues hold no WAL yet. */
  static void forget(Leadership capture) throws Exception {
    capture.delete(PATH);
  }

  public void write(Leadership capture) throws Exception {
    capture.write(PATH, this);
  }
}
