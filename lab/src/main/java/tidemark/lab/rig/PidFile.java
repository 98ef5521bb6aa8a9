package tidemark.lab.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A PostgreSQL server's {@code postmaster.pid}, which a killed server leaves behind. */
record PidFile(Path path) {
  private static final String NO_PID = "999999999";
  private static final int STATUS_LINE = 7;

  boolean exists() {
    return Files.exists(path);
  }

  /** Such as "ready", as {@code pg_ctl} reads it. Empty until this process has written it. */
  String statusOf(long pid) {
    try {
      List<String> lines = Files.readAllLines(path);
      boolean current = lines.size() > STATUS_LINE && lines.get(0).equals(Long.toString(pid));
      return current ? lines.get(STATUS_LINE).strip() : "";
    } catch (IOException notYetWritten) {
      return "";
    }
  }

  /**
   * Removes a killed server's pid from the file. No server would start if another process had that
   * pid now.
   */
  void removePid() {
    try {
      if (exists()) {
        Files.writeString(path, Files.readString(path).replaceFirst("^\\d+", NO_PID));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
