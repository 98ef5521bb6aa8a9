package tidemark.lab.generator;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.core.log.ByteWriter;
import tidemark.core.routing.CapturePartition;
import tidemark.core.routing.RoutingPlan;
import tidemark.lab.workload.Workload;
import tidemark.node.Json;

/**
 * Serves a workload's log as {@code docs/internals/generator-protocol.md} says, a thread per
 * connection.
 */
public final class GeneratorServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GeneratorServer.class);
  private static final int COPY_BLOCK_BYTES = 128 << 10;

  private final SourceLog log;
  private final ServerSocket listener;
  private final String uri;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Set<Socket> connections = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Socket> streaming = new ConcurrentHashMap<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private Optional<DataModel> copied = Optional.empty();

  private GeneratorServer(SourceLog log, ServerSocket listener, String host) {
    this.log = log;
    this.listener = listener;
    this.uri = "generator://" + host + ":" + listener.getLocalPort();
  }

  /** Begins a log in the folder, for {@code tidemark generator --data-dir} to serve. */
  public static void prepare(Path dataDir, Workload workload) {
    SourceLog.open(dataDir, Optional.of(workload)).close();
  }

  /** Serves the folder's log within this process. Port zero picks a free one. */
  public static GeneratorServer start(Path dataDir, InetSocketAddress address) {
    SourceLog log = SourceLog.open(dataDir, Optional.empty());
    try {
      ServerSocket listener = new ServerSocket(address.getPort(), 256, address.getAddress());
      GeneratorServer server = new GeneratorServer(log, listener, address.getHostString());
      server.threads.execute(server::accept);
      server.threads.execute(server::saveCheckpoints);
      return server;
    } catch (IOException e) {
      log.close();
      throw new ProblemException(
          "cannot listen on " + address, e.getMessage(), "Choose another --listen.");
    }
  }

  public String uri() {
    return uri;
  }

  void awaitClose() throws InterruptedException {
    closed.await();
  }

  @Override
  public void close() {
    closed.countDown();
    end(listener);
    threads.shutdown();
    connections.forEach(GeneratorServer::end);
    try {
      if (!threads.awaitTermination(1, TimeUnit.MINUTES)) {
        LOG.warn("some connections have not ended");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    log.close();
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        connections.add(socket);
        threads.execute(() -> serve(socket));
      } catch (IOException | RejectedExecutionException e) {
        LOG.debug("not accepting: {}", e.toString());
      }
    }
    connections.forEach(GeneratorServer::end);
  }

  private void saveCheckpoints() {
    try {
      while (!closed.await(1, TimeUnit.SECONDS)) {
        log.saveCheckpoint();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      try {
        answer(socket, in, socket.getOutputStream());
      } catch (ProblemException refusal) {
        BlockFraming.send(
            BlockFraming.put(new ByteWriter(256).int8('E'), refusal.getMessage()),
            socket.getOutputStream());
      }
    } catch (IOException e) {
      LOG.debug("a connection ended: {}", e.toString());
    } finally {
      connections.remove(socket);
    }
  }

  private void answer(Socket socket, DataInputStream in, OutputStream out) throws IOException {
    ByteWriter answer = new ByteWriter(256).int8('K');
    int request = in.readUnsignedByte();
    switch (request) {
      case 'D' -> {
        BlockFraming.put(answer, log.identity()).int64(log.released());
        BlockFraming.send(BlockFraming.put(answer, Json.write(log.layout().catalog())), out);
      }
      case 'N' -> BlockFraming.send(answer.int64(log.end()), out);
      case 'P' -> BlockFraming.send(answer.int64(log.present()), out);
      case 'C' -> copy(in.readLong(), in.readInt(), in.readInt(), in.readInt(), out);
      case 'S' -> stream(in.readLong(), 0, Optional.empty(), socket, in);
      case 'H' -> streamPartition(in.readLong(), socket, in);
      case LoadControl.REQUEST -> {
        LoadControl.Command command = Json.read(BlockFraming.text(in), LoadControl.Command.class);
        BlockFraming.send(BlockFraming.put(answer, Json.write(log.execute(command))), out);
      }
      default -> throw new ProblemException("unknown request " + request, "", "");
    }
  }

  private void copy(long lsn, int tableId, int piece, int pieces, OutputStream socket)
      throws IOException {
    log.requireWritten(lsn);
    int index = tableId - RowValues.FIRST_TABLE_ID;
    if (index < 0 || index >= log.layout().tables() || piece < 0 || piece >= pieces) {
      throw new ProblemException(
          "there is no piece %d of %d of table %d".formatted(piece, pieces, tableId), "", "");
    }
    socket.write('K');
    TableModel table = modelAt(lsn).table(index);
    RowValues rows = log.layout().rows().get(index);
    ByteWriter out = new ByteWriter(256);
    long end = table.extent() * (piece + 1) / pieces;
    int block = BlockFraming.begin(out);
    for (long key = table.extent() * piece / pieces; key < end; key++) {
      if (table.stamp(key) != TableModel.ABSENT) {
        rows.writeRow(out, key, table.stamp(key), '\t');
        out.int8('\n');
      }
      if (out.size() >= COPY_BLOCK_BYTES) {
        BlockFraming.end(out, block);
        BlockFraming.send(out, socket);
        block = BlockFraming.begin(out);
      }
    }
    BlockFraming.end(out, block);
    BlockFraming.send(out.size() > block ? out.int32(0) : out, socket);
  }

  /**
   * All pieces of an initial sync share one model. It is never advanced, since they may be reading
   * it.
   */
  private synchronized DataModel modelAt(long lsn) {
    if (copied.filter(model -> model.standsAt(lsn)).isEmpty()) {
      DataModel model = new DataModel(log.layout());
      model.advanceTo(lsn);
      copied = Optional.of(model);
    }
    return copied.orElseThrow();
  }

  private void streamPartition(long lsn, Socket socket, DataInputStream in) throws IOException {
    int number = in.readInt();
    int count = in.readInt();
    RoutingPlan plan = Json.read(BlockFraming.text(in), RoutingPlan.class);
    if (number < 0 || number >= count) {
      throw new ProblemException(
          "there is no capture partition %d of %d".formatted(number, count), "", "");
    }
    PartitionRowFilter rowFilter =
        new PartitionRowFilter(
            log.layout(), plan, new CapturePartition(number, count, plan.channels()));
    stream(lsn, number, Optional.of(rowFilter), socket, in);
  }

  private void stream(
      long lsn,
      int share,
      Optional<PartitionRowFilter> rowFilter,
      Socket socket,
      DataInputStream in)
      throws IOException {
    LogCursor cursor = log.seek(lsn);
    Optional.ofNullable(streaming.put(share, socket)).ifPresent(GeneratorServer::end);
    socket.getOutputStream().write('K');
    threads.execute(() -> takeReleases(socket, in));
    new Walsender(log, cursor, socket.getOutputStream(), rowFilter).run(() -> !socket.isClosed());
  }

  private void takeReleases(Socket socket, DataInputStream in) {
    try (socket) {
      while (true) {
        log.release(in.readLong());
      }
    } catch (ProblemException impossible) {
      LOG.warn("ending the stream after a wrong release: {}", impossible.getMessage());
    } catch (IOException e) {
      LOG.debug("the stream ended: {}", e.toString());
    }
  }

  private static void end(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("while closing: {}", e.toString());
    }
  }
}
