package tidemark.node.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.versioning.Versioned;
import tidemark.node.cluster.Coordinator;
import tidemark.node.config.Config;
import tidemark.node.config.Member;
import tidemark.node.security.QueueTls;
import tidemark.node.task.Retry;

/** A node's BookKeeper client. It connects when it is first needed. */
public final class Ledgers implements AutoCloseable {
  private static final BookKeeper.DigestType DIGEST = BookKeeper.DigestType.CRC32C;
  private static final byte[] NO_PASSWORD = {};
  private static final int TIMEOUT_SECONDS = 5;
  private static final int SESSION_MILLIS = 4000;

  /** Marks a ledger as ours, with the number of the capture attempt that made it. */
  private static final String ATTEMPT = "tidemark.attempt";

  /** Above what capture leaves unacknowledged, so only a node that is left behind reaches it. */
  private static final int UNSENT_BYTES = 128 << 20;

  private static final int THREADS =
      Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));

  /** Java's own sockets: the native ones can receive into direct buffers only. */
  private final EventLoopGroup sockets =
      new MultiThreadIoEventLoopGroup(
          THREADS, new DefaultThreadFactory("queue-io", true), NioIoHandler.newFactory());

  private final Config config;
  private final Coordinator coordinator;
  private final AtomicReference<BookKeeper> client = new AtomicReference<>();
  private volatile Set<BookieId> writable = Set.of();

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
  LedgerHandle create(long attempt) throws Exception {
    int copies = config.queue().copies();
    int acknowledged = copies / 2 + 1;
    Map<String, byte[]> label = Map.of(ATTEMPT, Long.toString(attempt).getBytes(UTF_8));
    for (int nodes = copies; nodes >= acknowledged; nodes--) {
      try {
        return client().createLedger(nodes, nodes, acknowledged, DIGEST, NO_PASSWORD, label);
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

  /**
   * Tidies up after earlier attempts, which may have ended half way through a change of ledgers:
   * deletes their ledgers that are in no chain, and closes the others, so that they can be
   * repaired.
   */
  public void sweep(long attempt, List<QueueWriter> writers) throws Exception {
    Set<Long> chained = new HashSet<>();
    writers.forEach(writer -> chained.addAll(writer.ledgers()));
    for (Versioned<LedgerMetadata> found : all()) {
      LedgerMetadata ledger = found.getValue();
      if (Long.parseLong(new String(ledger.getCustomMetadata().get(ATTEMPT), UTF_8)) >= attempt) {
        continue;
      }
      if (!chained.contains(ledger.getLedgerId())) {
        delete(ledger.getLedgerId());
      } else if (!ledger.isClosed()) {
        release(fence(ledger.getLedgerId()));
      }
    }
  }

  /** All of Tidemark's ledgers. */
  List<Versioned<LedgerMetadata>> all() throws Exception {
    List<CompletableFuture<Versioned<LedgerMetadata>>> reads = new ArrayList<>();
    LedgerManager records = client().getLedgerManager();
    for (var ranges = records.getLedgerRanges(Coordinator.PATIENT_MILLIS); ranges.hasNext(); ) {
      ranges.next().getLedgers().forEach(id -> reads.add(records.readLedgerMetadata(id)));
    }
    List<Versioned<LedgerMetadata>> all = new ArrayList<>();
    for (CompletableFuture<Versioned<LedgerMetadata>> read : reads) {
      unlessDeleted(read)
          .filter(ledger -> ledger.getValue().getCustomMetadata().containsKey(ATTEMPT))
          .ifPresent(all::add);
    }
    return all;
  }

  Optional<Versioned<LedgerMetadata>> describe(long ledger) throws Exception {
    return unlessDeleted(client().getLedgerManager().readLedgerMetadata(ledger));
  }

  private static <T> Optional<T> unlessDeleted(CompletableFuture<T> read) throws Exception {
    try {
      return Optional.of(read.get());
    } catch (ExecutionException e) {
      if (Retry.unwrap(e) instanceof BKException.BKNoSuchLedgerExistsOnMetadataServerException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** A compare-and-set. */
  void replace(Versioned<LedgerMetadata> found, LedgerMetadata next) throws Exception {
    client()
        .getLedgerManager()
        .writeLedgerMetadata(next.getLedgerId(), next, found.getVersion())
        .get();
  }

  Ensembles ensembles() throws Exception {
    RegistrationClient register = client().getMetadataClientDriver().getRegistrationClient();
    Set<BookieId> writable = register.getWritableBookies().get().getValue();
    Set<BookieId> present = new HashSet<>(register.getReadOnlyBookies().get().getValue());
    present.addAll(writable);
    return new Ensembles(config.queue().copies(), present, writable);
  }

  /** The nodes that take frames, as the client sees them. It follows ZooKeeper by itself. */
  Set<BookieId> writable() {
    return writable;
  }

  BookieClient bookies() throws Exception {
    return client().getClientCtx().getBookieClient();
  }

  static void release(LedgerHandle handle) {
    handle.asyncClose((code, closed, context) -> {}, null);
  }

  /** Connects ahead of need, so that a spare node takes over sooner. */
  public void connect() throws Exception {
    client();
  }

  private synchronized BookKeeper client() throws Exception {
    if (client.get() == null) {
      UnpackedLibraries.remove();
      coordinator.awaitPath("/ledgers/INSTANCEID");
      client.set(
          BookKeeper.forConfig(settings())
              .eventLoopGroup(sockets)
              .allocator(new HeapBuffers())
              .build());
      var unused =
          client
              .get()
              .getMetadataClientDriver()
              .getRegistrationClient()
              .watchWritableBookies(nodes -> writable = Set.copyOf(nodes.getValue()));
    }
    return client.get();
  }

  private ClientConfiguration settings() {

    ClientConfiguration settings = new ClientConfiguration();
    settings.setMetadataServiceUri(metadataUri(config));
    // It sets how soon the client gives up on a server that is paused or cut off.
    settings.setZkTimeout(config.isAlone() ? Coordinator.PATIENT_MILLIS : SESSION_MILLIS);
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
    // What is meant for a paused node would otherwise pile up in memory without end.
    settings.setClientWriteBufferHighWaterMark(UNSENT_BYTES);
    settings
        .setClientWriteBufferLowWaterMark(UNSENT_BYTES / 2)
        .setWaitTimeoutOnBackpressureMillis(0);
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
