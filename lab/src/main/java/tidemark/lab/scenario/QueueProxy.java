package tidemark.lab.scenario;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import tidemark.core.log.Frame;
import tidemark.lab.rig.Scratch;

/**
 * Stands between the queue nodes and all their clients, and can cut off one channel.
 *
 * <p>All channels share the same connections, so it reads BookKeeper's version 2 protocol: packets
 * of a length, a version, an operation and two bytes of flags. An append goes on with a key and the
 * entry, and its answer with a result code and the ledger. The frame in an entry tells whose ledger
 * it is, so a cut lasts when the channel moves on to a new ledger.
 */
final class QueueProxy implements AutoCloseable {
  private static final int VERSION = 2;
  private static final int ADD_ENTRY = 1;
  private static final int APPEND_LEDGER_AT = 4 + 20;
  private static final int APPEND_FRAME_AT = APPEND_LEDGER_AT + 4 * Long.BYTES + Integer.BYTES;
  private static final int ANSWER_LEDGER_AT = 4 + Integer.BYTES;
  private static final int BUFFER_BYTES = 64 << 10;

  enum Cut {
    /** Appends are held, and delivered when the cut heals. */
    PAUSED("appends paused"),
    APPENDS_LOST("appends lost"),
    /** The queue stores the frames, but capture never hears of it. */
    ANSWERS_LOST("acknowledgements lost");

    private final String words;

    Cut(String words) {
      this.words = words;
    }

    @Override
    public String toString() {
      return words;
    }
  }

  private record Fault(int channel, Cut cut) {}

  private record Held(DataOutputStream to, byte[] packet) {}

  private final Scratch scratch = Scratch.create("proxy");
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final Map<String, CompletableFuture<Integer>> ports = new HashMap<>();
  private final Map<Long, Integer> queuesByLedger = new ConcurrentHashMap<>();
  private final List<Held> held = new ArrayList<>();
  private final AtomicLong withheld = new AtomicLong();
  private final AtomicLong withheldWithParts = new AtomicLong();
  private volatile Optional<Fault> fault = Optional.empty();

  /** Returns the address at which the node's queue will be reached, once it is connected. */
  String listen(String node) {
    try {
      ServerSocket server =
          new ServerSocket(scratch.reservePorts(), 50, InetAddress.getLoopbackAddress());
      sockets.add(server);
      CompletableFuture<Integer> port = new CompletableFuture<>();
      ports.put(node, port);
      spawn(() -> accept(server, port.join()));
      return "127.0.0.1:" + server.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Tells where a node's queue really listens. A node that has no proxy is ignored. */
  void connect(String node, int port) {
    Optional.ofNullable(ports.get(node)).ifPresent(unknown -> unknown.complete(port));
  }

  synchronized void cut(int channel, Cut cut) {
    withheld.set(0);
    withheldWithParts.set(0);
    fault = Optional.of(new Fault(channel, cut));
  }

  synchronized void heal() {
    for (Held late : held) {
      try {
        send(late.to(), late.packet(), true);
      } catch (IOException connectionHasEnded) {
        // Then the packet is lost, as it would be on a network.
      }
    }
    held.clear();
    fault = Optional.empty();
  }

  /** The packets that the latest cut has stopped. */
  long withheld() {
    return withheld.get();
  }

  /** Those of them that were appends, and no mere heartbeats. */
  long withheldWithParts() {
    return withheldWithParts.get();
  }

  private void accept(ServerSocket server, int port) {
    while (!server.isClosed()) {
      try {
        Socket client = server.accept();
        spawn(() -> serve(client, port));
      } catch (IOException closed) {
        return;
      }
    }
  }

  private void serve(Socket client, int port) {
    try (client;
        Socket queue = new Socket(InetAddress.getLoopbackAddress(), port)) {
      spawn(() -> forward(queue, client, false));
      forward(client, queue, true);
    } catch (IOException queueIsDown) {
      // The client sees its connection end, and tries again.
    }
  }

  private void forward(Socket from, Socket to, boolean towardQueue) {
    sockets.add(from);
    try (from;
        to) {
      to.setTcpNoDelay(true);
      var in = new DataInputStream(new BufferedInputStream(from.getInputStream(), BUFFER_BYTES));
      var out = new DataOutputStream(new BufferedOutputStream(to.getOutputStream(), BUFFER_BYTES));
      while (true) {
        byte[] packet = new byte[in.readInt()];
        in.readFully(packet);
        boolean isAdd = packet[0] == VERSION && packet[1] == ADD_ENTRY;
        if (!isAdd || !(towardQueue ? stopsAppend(packet, out) : stopsAnswer(packet))) {
          send(out, packet, false);
        }
        if (in.available() == 0) {
          flush(out);
        }
      }
    } catch (IOException eitherSideHasLeft) {
      sockets.remove(from);
    }
  }

  private boolean stopsAppend(byte[] packet, DataOutputStream to) {
    long ledger = ByteBuffer.wrap(packet).getLong(APPEND_LEDGER_AT);
    int queue = queuesByLedger.computeIfAbsent(ledger, unused -> frameIn(packet).queue());
    if (cutOf(queue).isEmpty()) {
      return false;
    }
    // Under the lock, so that no append overtakes those that a heal is delivering.
    synchronized (this) {
      Optional<Cut> cut = cutOf(queue).filter(kind -> kind != Cut.ANSWERS_LOST);
      if (cut.isEmpty()) {
        return false;
      }
      if (cut.get() == Cut.PAUSED) {
        held.add(new Held(to, packet));
      }
      withheld.incrementAndGet();
      withheldWithParts.addAndGet(frameIn(packet).body().length > 0 ? 1 : 0);
      return true;
    }
  }

  private boolean stopsAnswer(byte[] packet) {
    int queue = queuesByLedger.getOrDefault(ByteBuffer.wrap(packet).getLong(ANSWER_LEDGER_AT), -1);
    boolean stops = cutOf(queue).equals(Optional.of(Cut.ANSWERS_LOST));
    withheld.addAndGet(stops ? 1 : 0);
    return stops;
  }

  private Optional<Cut> cutOf(int queue) {
    return fault.filter(now -> now.channel() == queue).map(Fault::cut);
  }

  private static Frame frameIn(byte[] append) {
    return Frame.decode(Arrays.copyOfRange(append, APPEND_FRAME_AT, append.length));
  }

  private static void send(DataOutputStream to, byte[] packet, boolean now) throws IOException {
    synchronized (to) {
      to.writeInt(packet.length);
      to.write(packet);
      if (now) {
        to.flush();
      }
    }
  }

  private static void flush(DataOutputStream to) throws IOException {
    synchronized (to) {
      to.flush();
    }
  }

  private static void spawn(Runnable work) {
    Thread thread = new Thread(work, "queue-proxy");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() {
    try (scratch) {
      for (Closeable socket : sockets) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
