package tidemark.node.role.capture;

import java.io.IOException;
import java.util.concurrent.CompletionException;
import tidemark.core.capture.ResyncedRows;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;

/** Keeps the {@link ResyncedRows} in ZooKeeper, for one capture attempt. */
final class ResyncRecord {
  private static final String PATH = Znodes.RESYNCED;

  private final Leadership leadership;
  private final QueueReplacement replacement;
  private final Lsn madeAt;
  private volatile ResyncedRows stored;

  ResyncRecord(
      ZooKeeperSession zooKeeper, Leadership leadership, Setup setup, QueueReplacement replacement)
      throws Exception {
    this.replacement = replacement;
    this.leadership = leadership;
    madeAt = setup.madeAt();
    stored =
        zooKeeper
            .read(PATH, ResyncedRows.class)
            .filter(found -> found.queues() == setup.queues())
            .orElse(new ResyncedRows(setup.queues(), setup.madeAt()));
  }

  /** Queues that turn out to have an old disk are discarded, and this fails. */
  boolean hasRows(SchemaChange.Open open) {
    if (stored.lack(open)) {
      try {
        discard();
      } catch (Exception e) {
        throw new CompletionException(e);
      }
    }
    return open.queues() == stored.queues();
  }

  /** The same if a bookie has gone back and ZooKeeper has not. Call it before reading any WAL. */
  void checkQueuesEndAt(Lsn lowestWatermark) throws Exception {
    if (!lowestWatermark.max(madeAt).covers(stored.through())) {
      discard();
    }
  }

  private void discard() throws Exception {
    throw replacement.because("the queues' data is older than a resync");
  }

  /** Records that resyncs' rows up to this LSN are safe, and returns the id of their queues. */
  long markSafe(Lsn rowsEnd) throws IOException, InterruptedException {
    ResyncedRows next = stored.with(rowsEnd);
    try {
      leadership.write(PATH, next);
    } catch (InterruptedException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new IOException("cannot record the end of a resync: " + e.getMessage(), e);
    }
    stored = next;
    return next.queues();
  }
}
