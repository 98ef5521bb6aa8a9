package tidemark.it.disks;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import tidemark.node.base.config.Config;
import tidemark.node.io.cluster.ZooKeeperSession;

/** A cluster's ledgers, as any BookKeeper client sees them. */
final class LedgerListing implements AutoCloseable {
  private final Config config;
  final BookKeeper client;

  LedgerListing(Config config) throws Exception {
    this(
        config,
        "zk+hierarchical://" + ZooKeeperSession.servers(config).replace(',', ';') + "/ledgers");
  }

  LedgerListing(Config config, String metadataUri) throws Exception {
    this.config = config;
    ClientConfiguration settings = new ClientConfiguration();
    settings.setMetadataServiceUri(metadataUri);
    client = new BookKeeper(settings.setNumWorkerThreads(1).setNumIOThreads(1));
  }

  List<LedgerMetadata> ledgers() throws Exception {
    List<LedgerMetadata> ledgers = new ArrayList<>();
    for (long id : client.newListLedgersOp().execute().get().toIterable()) {
      // A ledger that cannot be opened has just been trimmed.
      client.getLedgerMetadata(id).thenAccept(ledgers::add).exceptionally(gone -> null).get();
    }
    return ledgers;
  }

  boolean everyLedgerIsOn(String... nodes) throws Exception {
    Set<BookieId> expected =
        Stream.of(nodes)
            .map(node -> BookieId.parse(config.member(node).queueAddress()))
            .collect(Collectors.toSet());
    return ledgers().stream()
        .flatMap(ledger -> ledger.getAllEnsembles().values().stream())
        .allMatch(ensemble -> Set.copyOf(ensemble).equals(expected));
  }

  @Override
  public void close() throws BKException {
    try {
      client.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
