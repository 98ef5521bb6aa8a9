package tidemark.it.disks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import tidemark.lab.StartsEarly;

/** Queues with a replication factor of 1, which can recover lost frames only from the source. */
@StartsEarly
class UnreplicatedQueuesTest {
  @Test
  void anOldQueueIsReplacedAndAnEmptyOneIsRefusedWithAHintThatLeadsOn() throws Exception {
    try (LoadedCluster run = new LoadedCluster("run", "32MB")) {
      run.snapshot("run");
      run.awaitReplicated(100);
      run.kill("run");

      run.rollBack("run");
      BooleanSupplier old = run.logs("run", "the queues' data is older than the replica");
      run.start("run");
      run.until(old);
      run.awaitReplicated(100);
      run.kill("run");

      PathUtils.deleteDirectory(run.cluster.dataFolder("run").resolve("queue"));
      BooleanSupplier gone =
          run.logs("run", "ERROR: .*the queues are not replicated, and their data is gone");
      run.start("run");
      run.until(gone);
      run.kill("run");

      run.wipe("run");
      run.start("run");
      run.assertNothingLost();
    }
  }

  @Test
  void theNextAttemptDeletesALedgerThatWasNeverChainedButNotAStrangers() throws Exception {
    try (LoadedCluster run = new LoadedCluster("coordination+queue+gate+apply,capture", "32MB");
        LedgerListing listing = new LedgerListing(run.config())) {
      long strangers = create(listing, Map.of());
      long leaked = create(listing, Map.of("tidemark.attempt", "1".getBytes(UTF_8)));

      run.start("capture1");

      await()
          .atMost(LoadedCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(listing.ledgers())
                      .extracting(LedgerMetadata::getLedgerId)
                      .doesNotContain(leaked)
                      .contains(strangers));
      run.assertNothingLost();
    }
  }

  private static long create(LedgerListing listing, Map<String, byte[]> label) throws Exception {
    return listing
        .client
        .createLedger(1, 1, 1, BookKeeper.DigestType.CRC32C, new byte[0], label)
        .getId();
  }
}
