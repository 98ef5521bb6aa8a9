package tidemark.node.io.source.physical;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collection;
import java.util.HexFormat;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;

/** The folder of {@link CatalogLog}s. Each is named by the LSN from which it has all records. */
public final class CatalogFolder {
  private final Path folder;
  private final AtomicLong cuts = new AtomicLong();

  public CatalogFolder(Path folder) {
    this.folder = folder;
  }

  public NavigableSet<Lsn> logs() throws IOException {
    NavigableSet<Lsn> logs = new TreeSet<>();
    if (Files.isDirectory(folder)) {
      try (Stream<Path> files = Files.list(folder)) {
        files
            .map(file -> file.getFileName().toString())
            .filter(name -> name.matches("\\p{XDigit}{16}"))
            .forEach(name -> logs.add(new Lsn(HexFormat.fromHexDigitsToLong(name))));
      }
    }
    return logs;
  }

  public Path fileOf(Lsn log) {
    return folder.resolve(HexFormat.of().toHexDigits(log.bits()));
  }

  /** Makes room for a log, in place of any with that name. */
  public Path newFileOf(Lsn log) throws IOException {
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (Files.deleteIfExists(fileOf(log))) {
      wasCut();
    }
    return fileOf(log);
  }

  public void delete(Collection<Lsn> logs) throws IOException {
    for (Lsn log : logs) {
      Files.delete(fileOf(log));
      wasCut(); // Its name may come again.
    }
  }

  /** To be called before anything is written where a log has had other bytes. */
  void wasCut() {
    cuts.incrementAndGet();
  }

  /** While this stays the same, logs only grow. */
  public long cuts() {
    return cuts.get();
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}
