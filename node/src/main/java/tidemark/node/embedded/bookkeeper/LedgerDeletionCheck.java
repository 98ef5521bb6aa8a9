package tidemark.node.embedded.bookkeeper;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import org.apache.bookkeeper.meta.AbstractZkLedgerManager;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.meta.MetadataBookieDriver;
import org.apache.bookkeeper.meta.zk.ZKMetadataDriverBase;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;

/**
 * Asked before a bookie's garbage collector removes a ledger that it did not find in ZooKeeper.
 *
 * <p>The collector's listing can be stale, even after a {@code sync}: a ZooKeeper leader that wakes
 * from a pause answers reads until it notices that it has been replaced. It does not list the
 * ledgers that were created meanwhile.
 */
@FunctionalInterface
interface LedgerDeletionCheck {
  boolean isDeleted(long ledger) throws IOException;

  /** Asks in a ZooKeeper transaction, which is answered only once a quorum has logged it. */
  static LedgerDeletionCheck byQuorum(MetadataBookieDriver driver, LedgerManager records) {
    return ledger -> {
      String path = ((AbstractZkLedgerManager) records).getLedgerPath(ledger);
      try {
        ((ZKMetadataDriverBase) driver).getZk().multi(List.of(Op.check(path, -1)));
        return false;
      } catch (KeeperException.NoNodeException e) {
        return true;
      } catch (KeeperException e) {
        throw new IOException("cannot confirm that ledger " + ledger + " has been deleted", e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    };
  }
}
