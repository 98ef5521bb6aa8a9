package tidemark.node.queue;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.conf.ClientConfiguration;
import tidemark.node.cluster.Coordinator;
import tidemark.node.config.Config;
import tidemark.node.config.Member;
import tidemark.node.security.QueueTls;

/** A node's BookKeeper client. It connects when it is first needed. */
public final class Ledgers implements AutoCloseable {
  private static final BookKeeper.DigestType DIGEST = BookKeeper.DigestType.CRC32C;
  private static final byte[] NO_PASSWORD = {};
  private static final int TIMEOUT_SECONDS = 5;

  private static final int THREADS =
      Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));

  /** Java's own sockets: the native ones can receive into direct buffers only. */
  private final EventLoopGroup sockets =
      new MultiThreadIoEventLoopGroup(
          THREADS, new DefaultThreadFactory("queue-io", true), NioIoHandler.newFactory());

  private final Config config;
  private final Coordinator coordinator;
  private final AtomicReference<BookKeeper> client = new AtomicReference<>();

  public Ledgers(Config config, Coordinator coordinator) {
    this.config = config;
    this.coordinator = coordinator;
  }

  static String metadataUri(Config config) {
    return "zk+hierarchical://" + Coordinator.servers(config).replace(',', ';') + "/ledgers";
  }

  Coordinator coordinator() {
    return coordinator;
  }

  /**
   * A ledger with all its copies if there are the nodes for it, else with the acknowledged ones.
   */
  LedgerHandle create() throws Exception {
    int copies = config.queue().copies();
    int acknowledged = copies / 2 + 1;
    for (int nodes = copies; nodes >= acknowledged; nodes--) {
      try {
        return client().createLedger(nodes, nodes, acknowledged, DIGEST, NO_PASSWORD);
      } catch (BKException.BKNotEnoughBookiesException e) {
        // Fewer may do.
      }
    }
    throw new IOException(whyTooFewNodes());
  }

  /** A queue node registers as read-only while its disk is down to the reserve. */
  private String whyTooFewNodes() throws Exception {
    List<String> full = new ArrayList<>();
    for (Member node : config.membersWith(Member.Role.QUEUE)) {
      if (coordinator.hasPath("/ledgers/available/readonly/" + bookieId(config, node))) {
        full.add(node.name());
      }
    }
    return full.isEmpty()
        ? "too few queue nodes are up"
        : "the disk is full on " + String.join(", ", full);
  }

  static String bookieId(Config config, Member node) {
    return config.isAlone() ? node.name() : node.queueAddress();
  }

  /** Stops the ledger's writer for good, and settles which entry is its last. */
  LedgerHandle fence(long ledger) throws Exception {
    return client().openLedger(ledger, DIGEST, NO_PASSWORD);
  }

  LedgerHandle open(long ledger) throws Exception {
    return client().openLedgerNoRecovery(ledger, DIGEST, NO_PASSWORD);
  }

  void delete(long ledger) throws Exception {
    try {
      client().deleteLedger(ledger);
    } catch (BKException.BKNoSuchLedgerExistsOnMetadataServerException e) {
      // An earlier try got this far.
    }
  }

  static void release(LedgerHandle handle) {
    handle.asyncClose((code, closed, context) -> {}, null);
  }

  private synchronized BookKeeper client() throws Exception {
    if (client.get() == null) {
      coordinator.awaitPath("/ledgers/INSTANCEID");
      client.set(
          BookKeeper.forConfig(settings())
              .eventLoopGroup(sockets)
              .allocator(new HeapBuffers())
              .build());
    }
    return client.get();
  }

  private ClientConfiguration settings() {

    ClientConfiguration settings = new ClientConfiguration();
    settings.setMetadataServiceUri(metadataUri(config)).setZkTimeout(Coordinator.PATIENT_MILLIS);
    settings.setUseV2WireProtocol(true).setNumWorkerThreads(THREADS);
    settings.setThrottleValue(0);
    settings.setAddEntryTimeout(TIMEOUT_SECONDS).setReadEntryTimeout(TIMEOUT_SECONDS);
    settings.setClientConnectTimeoutMillis(2000);
    // With no spare node to change to, two acknowledgements of three must simply do.
    settings.setDelayEnsembleChange(true);
    // Only a lone node changes its port. For others, a look-up would be made for each failed entry.
    settings.setBookieAddressResolverEnabled(config.isAlone());
    settings.setFirstSpeculativeReadTimeout(50).setMaxSpeculativeReadTimeout(400);
    settings.setReorderReadSequenceEnabled(true).setReorderThresholdPendingRequests(20);
    QueueTls.secure(settings);
    return settings;
  }

  @Override
  public void close() throws BKException {
    try {
      if (client.get() != null) {
        client.get().close();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      var unused = sockets.shutdownGracefully();
    }
  }
}
