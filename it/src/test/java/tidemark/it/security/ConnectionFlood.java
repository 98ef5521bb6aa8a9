package tidemark.it.security;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Connections without a certificate, which stay open until this is closed or the other side ends
 * them.
 */
final class ConnectionFlood implements AutoCloseable {
  /** Enough that one megabyte for each would exhaust a node's memory. */
  static final int CONNECTIONS = 600;

  private static final int MEGABYTE = 1 << 20;

  private final List<Socket> sockets = new ArrayList<>();
  private final Random random = new Random(4);

  void garbage(int port) {
    for (int i = 0; i < 20; i++) {
      byte[] noise = new byte[1 + random.nextInt(1 << (i % 14))];
      random.nextBytes(noise);
      send(port, i % 2 == 0 ? noise : RawClient.framed(noise));
    }
    for (int length : List.of(-1, Integer.MIN_VALUE, Integer.MAX_VALUE, 1 << 30)) {
      send(port, ByteBuffer.allocate(16).putInt(length).array());
      send(port, ByteBuffer.allocate(16).putInt(11).putLong(0).putInt(length).array());
    }
  }

  void idle(int port, int connections) {
    for (int i = 0; i < connections; i++) {
      send(port, new byte[0]);
    }
  }

  /** Announces the largest length that ZooKeeper accepts, at {@code offset}, and sends no more. */
  void promises(int port, int offset) {
    byte[] promise = ByteBuffer.allocate(offset + 4).putInt(offset, MEGABYTE - 1).array();
    for (int i = 0; i < CONNECTIONS; i++) {
      send(port, promise);
    }
  }

  /** Messages of four megabytes that lack their last byte: more in all than a node has memory. */
  void unfinished(int port) {
    byte[] message = ByteBuffer.allocate(4 * MEGABYTE + 3).putInt(4 * MEGABYTE).array();
    for (int i = 0; i < 150; i++) {
      send(port, message);
    }
  }

  /** How many connections the other side has not ended. */
  long open() {
    return sockets.stream().filter(ConnectionFlood::isOpen).count();
  }

  private static boolean isOpen(Socket socket) {
    try {
      socket.setSoTimeout(1);
      socket.getInputStream().readAllBytes();
      return false;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }

  private void send(int port, byte[] bytes) {
    Socket socket = new Socket();
    sockets.add(socket);
    try {
      // A full backlog drops the attempt, and the system would repeat it only after a second.
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 20);
      socket.getOutputStream().write(bytes);
    } catch (IOException e) {
      // Turned away early.
    }
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
