package tidemark.node.base.postgres;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Unix sockets for the driver, which accepts only {@link Socket}s, while the JDK has them only as
 * NIO channels. Public because the driver instantiates it by name.
 */
public final class UnixSockets extends AbortableSockets {
  /** The JDK copies all of a buffer to native memory for each call, however little is taken. */
  private static final int MAX_BYTES = 128 << 10;

  private final String path;

  public UnixSockets(String path) {
    this.path = path;
  }

  @Override
  public Socket createSocket() {
    return new Adapter(path);
  }

  /** TCP options are set on the inherited socket, which is never connected. */
  static class Adapter extends Socket {
    private final UnixDomainSocketAddress address;
    private volatile SocketChannel channel;
    private volatile Selector readable;
    private volatile Selector writable;
    private volatile int timeoutMillis;

    Adapter(String path) {
      address = UnixDomainSocketAddress.of(path);
    }

    @Override
    public void connect(SocketAddress ignored, int timeout) throws IOException {
      channel = SocketChannel.open(StandardProtocolFamily.UNIX);
      try {
        readable = Selector.open();
        writable = Selector.open();
        channel.configureBlocking(false);
        if (!channel.connect(address) && !channel.finishConnect()) {
          throw new ConnectException("the server is busy");
        }
        channel.register(readable, SelectionKey.OP_READ);
        channel.register(writable, SelectionKey.OP_WRITE);
      } catch (IOException e) {
        close();
        // Not a ConnectException, for which the driver would blame a TCP port.
        throw new IOException(address + ": " + e.getMessage(), e);
      }
    }

    @Override
    public InputStream getInputStream() {
      return new InputStream() {
        @Override
        public int read() throws IOException {
          byte[] one = new byte[1];
          return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          return length == 0
              ? 0
              : receive(ByteBuffer.wrap(bytes, offset, Math.min(length, MAX_BYTES)));
        }
      };
    }

    private int receive(ByteBuffer into) throws IOException {
      int limit = timeoutMillis;
      for (long began = System.nanoTime(); ; ) {
        int count = channel.read(into);
        long waited = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
        if (count != 0) {
          return count;
        } else if (limit > 0 && waited >= limit) {
          throw new SocketTimeoutException("Read timed out");
        }
        await(readable, limit > 0 ? limit - waited : 0);
      }
    }

    @Override
    public OutputStream getOutputStream() {
      return new OutputStream() {
        @Override
        public void write(int one) throws IOException {
          write(new byte[] {(byte) one}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          for (int done = 0; done < length; ) {
            int count =
                channel.write(
                    ByteBuffer.wrap(bytes, offset + done, Math.min(length - done, MAX_BYTES)));
            if (count == 0) {
              await(writable, 0);
            }
            done += count;
          }
        }
      };
    }

    /** Like a TCP socket, it ignores interrupts: only closing it ends the wait. */
    private static void await(Selector selector, long millis) throws IOException {
      boolean interrupted = Thread.interrupted();
      try {
        selector.select(key -> {}, millis);
      } catch (ClosedSelectorException e) {
        throw new SocketException("Socket closed");
      } finally {
        if (interrupted) {
          Thread.currentThread().interrupt();
        }
      }
    }

    @Override
    public synchronized void setSoTimeout(int millis) {
      timeoutMillis = millis;
    }

    @Override
    public synchronized int getSoTimeout() {
      return timeoutMillis;
    }

    @Override
    public boolean isConnected() {
      return channel != null;
    }

    @Override
    public synchronized void close() throws IOException {
      try (SocketChannel third = channel;
          Selector second = writable;
          Selector first = readable) {
        super.close();
      }
    }
  }
}
