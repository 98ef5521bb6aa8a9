package tidemark.it.disks;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ReturningNodeTest {
  @Test
  void aQueueNodeThatIsBackStandsInForAnotherWhileCoordinationIsAway() throws Exception {
    try (LoadedCluster run = new LoadedCluster("coordination,3xqueue,capture,gate+apply", "32MB");
        LedgerListing listing = new LedgerListing(run.config())) {
      run.until(() -> isWhole(listing));
      BooleanSupplier missed = run.logs("capture1", "the queue nodes that accept frames are now");
      run.node("queue1").stop();
      run.until(missed);
      run.awaitReplicated(300);

      run.start("queue1");
      run.until(() -> listens(run.config().member("queue1").queuePort()));
      run.node("coordination1").pause();
      run.awaitReplicated(100);
      run.kill("queue2");

      run.awaitReplicated(300);
      run.node("coordination1").resume();
      run.assertNothingLost();
    }
  }

  private static boolean isWhole(LedgerListing listing) {
    try {
      return listing.ledgers().stream()
          .filter(ledger -> !ledger.isClosed())
          .allMatch(ledger -> ledger.getEnsembleSize() == 3);
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private static boolean listens(int port) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return socket.isConnected();
    } catch (IOException refused) {
      return false;
    }
  }
}
