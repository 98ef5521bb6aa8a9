package tidemark.node.base.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes a file so that it is never visible half-written, nor briefly with wider permissions. */
public final class AtomicFileWriter {
  public static final String SECRET = "rw-------";
  static final String PUBLIC = "rw-r--r--";

  private AtomicFileWriter() {}

  /** A crash may leave a temporary file behind, whose name ends in {@code .new}. */
  public static void write(Path file, String permissions, String text) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    Files.deleteIfExists(draft);
    Files.createFile(
        draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    Files.writeString(draft, text, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
