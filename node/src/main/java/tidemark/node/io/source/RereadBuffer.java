package tidemark.node.io.source;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/**
 * A buffer of messages that are all added and then all taken: the first ones in memory, the rest in
 * an unlinked temporary file. It is only an optimization, so it gives up when it, or the disk, is
 * full.
 */
final class RereadBuffer implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  record Limits(long memoryBytes, long allBytes, Path folder) {}

  private final Limits limits;
  private final Queue<byte[]> first = new ArrayDeque<>();
  private volatile Optional<Overflow> rest = Optional.empty();
  private long bytes;
  private boolean whole = true;

  RereadBuffer(Limits limits) {
    this.limits = limits;
  }

  void add(byte[] message) {
    bytes += message.length;
    if (bytes <= limits.memoryBytes()) {
      first.add(message);
    } else if (whole && (bytes > limits.allBytes() || !spill(message))) {
      giveUp();
    }
  }

  /** Ends the adding. Returns whether all that was added can be taken. */
  boolean rewind() {
    try {
      if (whole && rest.isPresent()) {
        rest.get().rewind();
      }
    } catch (IOException diskIsFull) {
      giveUp();
    }
    return whole;
  }

  Optional<byte[]> take() throws IOException {
    if (!first.isEmpty()) {
      return Optional.of(first.remove());
    }
    Optional<Overflow> file = rest;
    Optional<byte[]> next = file.isPresent() ? file.get().take() : Optional.empty();
    if (file.isPresent() && next.isEmpty()) {
      close();
      rest = Optional.empty();
    }
    return next;
  }

  private boolean spill(byte[] message) {
    try {
      if (rest.isEmpty()) {
        rest = Optional.of(new Overflow(limits.folder()));
      }
      rest.get().add(message);
      return true;
    } catch (IOException diskIsFull) {
      return false;
    }
  }

  private void giveUp() {
    whole = false;
    first.clear();
    close();
  }

  /** May be called from another thread. Taking from the file then fails; it never just ends. */
  @Override
  public void close() {
    try {
      if (rest.isPresent()) {
        rest.get().file.close();
      }
    } catch (IOException e) {
      // Nothing in it is needed any more.
    }
  }

  private static final class Overflow {
    private final FileChannel file;
    private final DataOutputStream out;
    private final DataInputStream in;
    private long count;

    Overflow(Path folder) throws IOException {
      Path name = Files.createTempFile(folder, "tidemark-spool", "");
      file = FileChannel.open(name, READ, WRITE, DELETE_ON_CLOSE);
      out =
          new DataOutputStream(
              new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES));
      in =
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(file), BUFFER_BYTES));
    }

    void add(byte[] message) throws IOException {
      out.writeInt(message.length);
      // In pieces, since the JDK would copy all of a large message to native memory.
      for (int at = 0; at < message.length; at += BUFFER_BYTES) {
        out.write(message, at, Math.min(BUFFER_BYTES, message.length - at));
      }
      count++;
    }

    void rewind() throws IOException {
      out.flush();
      file.position(0);
    }

    Optional<byte[]> take() throws IOException {
      if (count == 0) {
        return Optional.empty();
      }
      byte[] message = new byte[in.readInt()];
      for (int at = 0; at < message.length; at += BUFFER_BYTES) {
        in.readFully(message, at, Math.min(BUFFER_BYTES, message.length - at));
      }
      count--;
      return Optional.of(message);
    }
  }
}
