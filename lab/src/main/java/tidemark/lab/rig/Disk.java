package tidemark.lab.rig;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tidemark.core.ProblemException;

/**
 * A server's folder, which can be erased or restored from an image. Its server must be frozen or
 * gone.
 */
public record Disk(Path folder) {
  /** Keeps an image beside the folder, such as a snapshot of the volume would be. */
  public void keepImage() {
    run("rm -rf \"$0.image\" && cp -a \"$0\" \"$0.image\"");
  }

  public void restoreImage() {
    run("rm -rf \"$0\" && mv \"$0.image\" \"$0\"");
  }

  /** Makes the empty folder, for the user that servers run as. */
  void create() {
    try {
      Host.handOver(Files.createDirectory(folder));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void copyTo(Path target) {
    run("cp -a \"$0\" '%s'".formatted(target));
  }

  void copyAsStandby(Path target) {
    run(
        ("cp -a \"$0\" '%1$s' && cd '%1$s' && rm -rf pg_replslot/* postgresql.auto.conf"
                + " && touch standby.signal")
            .formatted(target));
  }

  /** Adds a file if it is missing. For this the server may be running: the file appears whole. */
  void addZeroed(String name, int bytes) {
    Path draft = folder.resolveSibling(name + ".new");
    try {
      if (!Files.exists(folder.resolve(name))) {
        try (FileChannel file = FileChannel.open(draft, CREATE_NEW, WRITE)) {
          for (ByteBuffer zeros = ByteBuffer.allocate(8192); file.position() < bytes; ) {
            file.write(zeros.clear());
          }
          file.force(true);
        }
        Host.handOver(draft);
        Files.createLink(folder.resolve(name), draft);
        Files.delete(draft);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void erase() {
    run("rm -rf \"$0\"");
  }

  private void run(String script) {
    String complaint = Host.run(List.of("sh", "-c", script, folder.toString()));
    if (!complaint.isEmpty()) {
      throw new ProblemException("cannot change the folder " + folder, complaint, "");
    }
  }
}
