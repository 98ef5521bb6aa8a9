package tidemark.it.disks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.bookkeeper.client.BookKeeper.DigestType;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.zookeeper.ZooKeeperClient;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Wait;

class ExistingServersTest {
  private static final ClusterShape SHAPE =
      new ClusterShape(
          List.of(
              new ClusterShape.Node("capture1", List.of("capture")),
              new ClusterShape.Node("gate1", List.of("gate", "apply"))));

  @Test
  @SuppressWarnings("try") // ZooKeeper's close can be interrupted.
  void aClusterRunsBesideThemAndLeavesOnlyWhatIsNotItsOwn() throws Exception {
    try (StockServers stock = new StockServers(3);
        LoadedCluster run = new LoadedCluster(SHAPE, settings(stock));
        LedgerListing listing = new LedgerListing(run.config(), stock.plainUri());
        ZooKeeper zooKeeper =
            ZooKeeperClient.newBuilder().connectString(stock.plainAddress()).build()) {
      await()
          .atMost(LoadedCluster.TIMEOUT)
          .until(() -> listing.ledgers().stream().anyMatch(each -> each.getEnsembleSize() == 3));
      Map<String, byte[]> label =
          Map.of("tidemark.attempt", "1".getBytes(UTF_8), "tidemark.owner", "shop".getBytes(UTF_8));
      long neighbours =
          listing.client.createLedger(1, 1, 1, DigestType.CRC32C, new byte[0], label).getId();

      stock.bookies.get(0).kill();
      run.awaitReplicated(300);
      run.kill("capture1");
      run.start("capture1");
      run.assertNothingLost();
      assertThat(zooKeeper.exists("/apps/bank/tidemark/queues", false)).isNotNull();

      run.kill("capture1", "gate1");
      ChildProcess destroy = run.cluster.command("destroy", "--yes");
      assertThat(destroy.awaitExit(LoadedCluster.TIMEOUT)).as(destroy::log).isZero();
      assertThat(zooKeeper.exists("/apps/bank/tidemark", false)).isNull();
      assertThat(listing.ledgers())
          .extracting(LedgerMetadata::getLedgerId)
          .containsExactly(neighbours);
    }
  }

  @Test
  @SuppressWarnings("try") // ZooKeeper's close can be interrupted.
  void theSourceKeepsItsWalUntilTheReplicaHasIt() throws Exception {
    try (StockServers stock = new StockServers(3);
        LoadedCluster run = new LoadedCluster(SHAPE, settings(stock))) {
      run.kill("gate1");
      long committed = run.source.counts().committed();
      run.until(() -> run.source.counts().committed() > committed + 100);
      Lsn unapplied = run.source.end();

      assertThat(Wait.until(Duration.ofSeconds(3), () -> run.source.released().covers(unapplied)))
          .as("it is released")
          .isFalse();
      run.start("gate1");
      run.awaitReleased(100);
      run.assertNothingLost();
    }
  }

  private static Map<String, String> settings(StockServers stock) {
    Map<String, String> settings = new HashMap<>(stock.settings("/apps/bank"));
    settings.putAll(Map.of("tls.dir", "certs", "queue.rollover", "16kB"));
    return settings;
  }
}
