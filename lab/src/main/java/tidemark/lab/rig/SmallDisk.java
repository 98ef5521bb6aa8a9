package tidemark.lab.rig;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;

/**
 * A folder with little room above a reserve, which a filler file can take away.
 *
 * <p>For root it is a file system of its own, in memory. For others it lies on the usual disk, and
 * the reserve is nearly all that is free there, so whoever else writes to that disk uses the room.
 */
public final class SmallDisk implements AutoCloseable {
  /** The mount ends with this script, and so with the scratch, however this program ends. */
  private static final String MOUNT =
      """
      mount -t tmpfs -o "size=$1" tidemark "$0" || exit 1
      trap 'umount -l "$0"; exit' TERM
      echo mounted
      while sleep 0.1; do :; done""";

  private final Scratch scratch = Scratch.create("disk");
  private final Path folder = scratch.folder().resolve("disk");
  private final long roomBytes;
  private final long reserveBytes;

  public SmallDisk(long roomBytes) {
    this.roomBytes = roomBytes;
    try {
      Files.createDirectory(folder);
      if (Host.userId() == 0) {
        mount(roomBytes + roomBytes / 2);
      }
      reserveBytes = Math.max(1, freeBytes() - roomBytes);
    } catch (IOException e) {
      scratch.close();
      throw new UncheckedIOException(e);
    }
  }

  private void mount(long bytes) {
    List<String> command = List.of("sh", "-c", MOUNT, folder.toString(), Long.toString(bytes));
    ChildProcess holder =
        new ChildProcess(scratch, "mount", command, new ChildProcess.Signals("TERM", "TERM"));
    Wait.until(
        Duration.ofMinutes(1), () -> !holder.isAlive() || holder.log().contains("mounted\n"));
  }

  public Path folder() {
    return folder;
  }

  /** What to set {@code queue.reserve} to. */
  public long reserveBytes() {
    return reserveBytes;
  }

  /** Grows the filler file until the free space is well below the reserve. */
  public void fill() {
    byte[] block = new byte[8 << 20];
    try (OutputStream out =
        Files.newOutputStream(filler(), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      while (freeBytes() > reserveBytes - roomBytes / 4) {
        out.write(block);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void removeFiller() {
    try {
      Files.delete(filler());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path filler() {
    return folder.resolve("ballast");
  }

  private long freeBytes() throws IOException {
    return Files.getFileStore(folder).getUsableSpace();
  }

  @Override
  public void close() {
    scratch.close();
  }
}
