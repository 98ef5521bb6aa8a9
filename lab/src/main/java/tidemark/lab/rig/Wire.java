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
import java.util.function.IntSupplier;

/**
 * A TCP proxy that can be cut. A cut is silent, as on a network: nothing is closed, not even when
 * the other end closes, and what was sent arrives when it heals.
 */
public final class Wire implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;

  /** The JDBC driver sends this in its greeting. A head's {@code postgres_fdw} does not. */
  private static final String NODE_GREETING = "\0DateStyle\0";

  private static final String HEAD_GREETING = "\0tidemark reader\0";
  private static final int GREETING_BYTES = 1024;

  private enum Cut {
    NONE,
    NODES,
    HEADS,
    EVERYONE
  }

  private final Scratch scratch = Scratch.create("wire");
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final ServerSocket listener;
  private final IntSupplier target;
  private Cut cut = Cut.NONE;
  private long withheld;

  /** The target's port on loopback is asked for at each new connection. */
  public Wire(IntSupplier target) {
    this.target = target;
    try {
      listener = new ServerSocket(scratch.reservePorts(), 200, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      scratch.close();
      throw new UncheckedIOException(e);
    }
    spawn(this::accept);
  }

  public int port() {
    return listener.getLocalPort();
  }

  public void cut() {
    change(Cut.EVERYONE);
  }

  /** In front of a PostgreSQL server: cuts off Tidemark's nodes, and lets the heads through. */
  public void cutFromNodes() {
    change(Cut.NODES);
  }

  /** In front of a copy: cuts off the heads, and lets Tidemark's nodes through. */
  public void cutFromHeads() {
    change(Cut.HEADS);
  }

  public void heal() {
    change(Cut.NONE);
  }

  /** How many times a cut has held something up. */
  public synchronized long withheld() {
    return withheld;
  }

  private synchronized void change(Cut next) {
    cut = next;
    notifyAll();
  }

  private synchronized void pass(Connection connection) throws InterruptedException {
    if (stops(connection)) {
      withheld++;
    }
    while (stops(connection)) {
      wait();
    }
  }

  private boolean stops(Connection connection) {
    return switch (cut) {
      case NONE -> false;
      case NODES -> connection.fromNode;
      case HEADS -> connection.fromHead;
      case EVERYONE -> true;
    };
  }

  private void accept() {
    try {
      while (true) {
        Connection connection = new Connection(listener.accept());
        spawn(connection::serve);
      }
    } catch (IOException closed) {
      // The wire has been closed.
    }
  }

  private final class Connection {
    private final Socket client;
    private final Socket server = new Socket();
    private final StringBuilder greeting = new StringBuilder();
    private volatile boolean fromNode;
    private volatile boolean fromHead;

    Connection(Socket client) {
      this.client = client;
      sockets.add(client);
      sockets.add(server);
    }

    void serve() {
      try {
        pass(this);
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
          to.getOutputStream().write(buffer, 0, length);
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
        pass(this);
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
      // It is being thrown away.
    }
  }

  private static void spawn(Runnable work) {
    Thread thread = new Thread(work, "wire");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() {
    discard(listener);
    sockets.forEach(this::discard);
    heal();
    scratch.close();
  }
}
