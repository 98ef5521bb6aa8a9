package tidemark.lab.generator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.node.Json;

/** The generator's few small files, held by one process at a time. */
final class DataFolder implements AutoCloseable {
  private final Path folder;
  private final FileChannel released;

  DataFolder(Path folder) {
    this.folder = folder;
    try {
      Files.createDirectories(folder);
      released =
          FileChannel.open(
              folder.resolve("released"),
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
      if (!lock()) {
        released.close();
        throw new ProblemException(
            "another generator is using " + folder, "", "Stop it, or choose another --data-dir.");
      }
    } catch (IOException e) {
      throw new ProblemException("cannot use " + folder, e.toString(), "");
    }
  }

  <T> Optional<T> read(String name, Class<T> type) {
    Path file = folder.resolve(name + ".json");
    try {
      return Files.exists(file)
          ? Optional.of(Json.read(Files.readString(file), type))
          : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces a file all at once, and durably. */
  void write(String name, Object value) {
    Path draft = folder.resolve(name + ".draft");
    try {
      Files.writeString(draft, Json.write(value));
      sync(draft);
      Files.move(draft, folder.resolve(name + ".json"), StandardCopyOption.ATOMIC_MOVE);
      sync(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Zero if nothing was released. */
  long readReleased() {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
    try {
      return released.read(bytes, 0) == Long.BYTES ? bytes.getLong(0) : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Survives a kill. A power cut may take it back a little, as it may with a real slot. */
  void writeReleased(long lsn) throws IOException {
    released.write(ByteBuffer.allocate(Long.BYTES).putLong(0, lsn), 0);
  }

  @Override
  public void close() {
    try {
      released.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean lock() throws IOException {
    try {
      return released.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
