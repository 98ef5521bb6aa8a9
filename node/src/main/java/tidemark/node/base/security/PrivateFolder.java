package tidemark.node.base.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** A folder for files that a library writes readable by all. */
public final class PrivateFolder {
  private PrivateFolder() {}

  /** One that exists is left as the operator has made it. */
  public static Path create(Path folder) throws IOException {
    return Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }
}
