package tidemark.lab.rig;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * A TCP proxy that can be cut. A cut is silent, as on a network: nothing is closed, not even when
 * the other end closes, and what was sent arrives when it heals.
 */
public final class CuttableProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;

  /** The JDBC driver sends this in its greeting. A head's {@code postgres_fdw} does not. */
  private static final String NODE_GREETING = "\0DateStyle\0";

  private static final String HEAD_GREETING = "\0tidemark reader\0";
  private static final int GREETING_BYTES = 1024;

  private static final long SLOW_MILLIS = 100;
  private static final long NARROW_MILLIS = 300;

  /** What does not get through. */
  public enum Cut {
    NONE,
    /** In front of a PostgreSQL server: Tidemark's nodes, but not the heads. */
    NODES,
    /** In front of a copy: the heads, but not Tidemark's nodes. */
    HEADS,
    /** What the callers send. */
    REQUESTS,
    ANSWERS,
    /** Everything gets through, but the answers are late. */
    SLOW,
    /** The answers are later still, and few get through in a second. */
    NARROW,
    EVERYONE
  }

  private final Scratch scratch = Scratch.create("wire");
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final int port = scratch.reservePorts();
  private final Set<ServerSocket> listeners = ConcurrentHashMap.newKeySet();
  private final IntSupplier firstTarget;
  private final int ports;
  private final AtomicInteger departures = new AtomicInteger();
  private Cut cut = Cut.NONE;
  private long withheld;

  /** The target's port on loopback is asked for at each new connection. */
  public CuttableProxy(IntSupplier target) {
    this(target, 1);
  }

  /** Forwards some ports in a row, such as those of a node. */
  public CuttableProxy(IntSupplier firstTarget, int ports) {
    this.firstTarget = firstTarget;
    this.ports = ports;
    listen();
  }

  /**
   * Takes no connection until {@link #listen}. The present ones stay open and silent for good, as
   * they nearly do while TCP pauses after lost packets. Only their end still gets through.
   */
  public void leave() {
    departures.incrementAndGet();
    listeners.forEach(this::discard);
    listeners.clear();
  }

  public void listen() {
    try {
      for (int i = 0; i < ports; i++) {
        int offset = i;
        ServerSocket listener = new ServerSocket(port + i, 200, InetAddress.getLoopbackAddress());
        sockets.add(listener);
        listeners.add(listener);
        spawn(() -> accept(listener, () -> firstTarget.getAsInt() + offset));
      }
    } catch (IOException e) {
      close();
      throw new UncheckedIOException(e);
    }
  }

  public int port() {
    return port;
  }

  public synchronized void set(Cut next) {
    cut = next;
    notifyAll();
  }

  /** How many times a cut has held something up. */
  public synchronized long withheld() {
    return withheld;
  }

  private void pass(Connection connection, boolean request) throws InterruptedException {
    long millis = awaitPassage(connection, request);
    if (millis > 0) {
      Thread.sleep(millis);
    }
  }

  /** Waits while the cut stops this traffic, and returns by how many ms to delay it as well. */
  private synchronized long awaitPassage(Connection connection, boolean request)
      throws InterruptedException {
    long late = request ? 0 : cut == Cut.SLOW ? SLOW_MILLIS : cut == Cut.NARROW ? NARROW_MILLIS : 0;
    if (late > 0 || stops(connection, request)) {
      withheld++;
    }
    while (stops(connection, request)) {
      wait();
    }
    return late;
  }

  private boolean stops(Connection connection, boolean request) {
    return switch (cut) {
      case NONE, SLOW, NARROW -> false;
      case NODES -> connection.fromNode;
      case HEADS -> connection.fromHead;
      case REQUESTS -> request;
      case ANSWERS -> !request;
      case EVERYONE -> true;
    };
  }

  private void accept(ServerSocket listener, IntSupplier target) {
    try {
      while (true) {
        Connection connection = new Connection(listener.accept());
        spawn(() -> connection.serve(target));
      }
    } catch (IOException closed) {
      // The proxy has been closed.
    }
  }

  private final class Connection {
    private final Socket client;
    private final Socket server = new Socket();
    private final StringBuilder greeting = new StringBuilder();
    private final int departuresBefore = departures.get();
    private volatile boolean fromNode;
    private volatile boolean fromHead;

    Connection(Socket client) {
      this.client = client;
      sockets.add(client);
      sockets.add(server);
    }

    void serve(IntSupplier target) {
      try {
        pass(this, true);
        server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), target.getAsInt()));
      } catch (IOException | InterruptedException refused) {
        end();
        return;
      }
      spawn(() -> pump(server, client));
      pump(client, server);
    }

    private void pump(Socket from, Socket to) {
      byte[] buffer = new byte[BUFFER_BYTES];
      try {
        to.setTcpNoDelay(true);
        for (int length = read(from, buffer); length >= 0; length = read(from, buffer)) {
          if (departures.get() == departuresBefore) {
            to.getOutputStream().write(buffer, 0, length);
          }
        }
      } catch (IOException | InterruptedException ended) {
        // Either end may go at any time.
      } finally {
        end();
      }
    }

    private int read(Socket from, byte[] buffer) throws IOException, InterruptedException {
      try {
        int length = from.getInputStream().read(buffer);
        if (from.equals(client) && length > 0 && greeting.length() < GREETING_BYTES) {
          greeting.append(new String(buffer, 0, Math.min(length, GREETING_BYTES), ISO_8859_1));
          fromNode = greeting.indexOf(NODE_GREETING) >= 0;
          fromHead = greeting.indexOf(HEAD_GREETING) >= 0;
        }
        return length;
      } finally {
        pass(this, from.equals(client));
      }
    }

    private void end() {
      discard(client);
      discard(server);
    }
  }

  private void discard(Closeable socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException alreadyBroken) {
      // The connection is being discarded anyway.
    }
  }

  private static void spawn(Runnable work) {
    Thread thread = new Thread(work, "wire");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() {
    sockets.forEach(this::discard);
    set(Cut.NONE);
    scratch.close();
  }
}
