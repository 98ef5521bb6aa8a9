package tidemark.it.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper.DigestType;
import org.apache.bookkeeper.client.LedgerHandle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import tidemark.it.fixture.Tools;

/**
 * The only queue node's writes fail half way, with no warning from the disk's free space. A limit
 * on the size of its files does that to it for any user, and at a known byte.
 */
@EnabledOnOs(OS.LINUX)
class FullDiskTest {
  private static final String NODE = "queue1";
  private static final byte[] NO_PASSWORD = {};
  private static final int ENTRY_BYTES = 200_000;
  private static final int WINDOW = 10;

  private record Written(long ledger, long lastAcknowledged) {}

  @Test
  void nothingAcknowledgedIsLostAndTheNodeResumesByItself() throws Exception {
    Tools.require("prlimit");
    try (LoadedCluster run = new LoadedCluster("coordination+capture+gate+apply,queue", "32MB");
        LedgerListing listing = new LedgerListing(run.config())) {
      Written first = writeUntilTheDiskIsFull(run, listing);
      run.kill(NODE);
      run.start(NODE);
      assertIntact(listing, first);
      run.awaitReplicated(100);

      Written second = writeUntilTheDiskIsFull(run, listing);
      limitFiles(run, "unlimited");
      assertIntact(listing, second);
      run.awaitReplicated(100);
      assertThat(run.node(NODE).isAlive()).isTrue();
      run.assertNothingLost();
    }
  }

  private static Written writeUntilTheDiskIsFull(LoadedCluster run, LedgerListing listing)
      throws Exception {
    BooleanSupplier stopped = run.logs(NODE, "(WARN|ERROR): queue: ");
    LedgerHandle ledger = listing.client.createLedger(1, 1, DigestType.CRC32C, NO_PASSWORD);
    AtomicLong acknowledged = new AtomicLong(ledger.addEntry(entry(0)));
    AtomicBoolean failed = new AtomicBoolean();
    limitFiles(run, "8000000");
    Semaphore window = new Semaphore(WINDOW);
    for (long next = 1; !failed.get(); next++) {
      window.acquire();
      ledger.asyncAddEntry(
          entry(next),
          (code, handle, id, context) -> {
            if (code == BKException.Code.OK) {
              acknowledged.set(id);
            } else {
              failed.set(true);
            }
            window.release();
          },
          null);
    }
    limitFiles(run, "100000");
    run.until(stopped);
    return new Written(ledger.getId(), acknowledged.get());
  }

  private static void assertIntact(LedgerListing listing, Written written) throws Exception {
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(BKException.BKNotEnoughBookiesException.class)
        .until(() -> takesEntries(listing));
    try (LedgerHandle ledger =
        listing.client.openLedgerNoRecovery(written.ledger(), DigestType.CRC32C, NO_PASSWORD)) {
      // Those that were on their way may be missing, but a recovery cannot get past a torn one.
      for (long id = 0; id <= written.lastAcknowledged() + WINDOW; id++) {
        try {
          assertThat(ledger.readUnconfirmedEntries(id, id).nextElement().getEntry())
              .isEqualTo(entry(id));
        } catch (BKException.BKNoSuchEntryException e) {
          assertThat(id).as("a missing entry").isGreaterThan(written.lastAcknowledged());
        }
      }
    }
  }

  private static boolean takesEntries(LedgerListing listing) throws Exception {
    try (LedgerHandle ledger = listing.client.createLedger(1, 1, DigestType.CRC32C, NO_PASSWORD)) {
      return ledger.addEntry(new byte[1]) == 0;
    }
  }

  private static byte[] entry(long id) {
    byte[] bytes = new byte[ENTRY_BYTES];
    new Random(id).nextBytes(bytes);
    return bytes;
  }

  private static void limitFiles(LoadedCluster run, String bytes) throws Exception {
    String pid = "--pid=" + run.node(NODE).pid();
    Process prlimit = new ProcessBuilder("prlimit", pid, "--fsize=" + bytes + ":").start();
    assertThat(prlimit.waitFor()).isZero();
  }
}
