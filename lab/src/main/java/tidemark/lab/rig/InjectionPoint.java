package tidemark.lab.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import tidemark.core.ProblemException;
import tidemark.node.base.task.InjectionPoints;

/**
 * A test's hold on one of the product's {@link InjectionPoints}. Closing it lets the threads go.
 */
public final class InjectionPoint implements AutoCloseable {
  private final Path folder;
  private final String name;

  InjectionPoint(Path folder, String name) {
    this.folder = folder;
    this.name = name;
    try {
      Files.createDirectories(folder);
      if (!Files.exists(folder.resolve(name))) {
        Files.deleteIfExists(InjectionPoints.arrivalFile(folder, name));
        Files.createFile(folder.resolve(name));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until a thread of a node or command is held at the point. */
  public void awaitReached(Duration timeout) {
    if (!Wait.until(timeout, () -> Files.exists(InjectionPoints.arrivalFile(folder, name)))) {
      throw new ProblemException(
          "nothing reached the injection point %s in %d s".formatted(name, timeout.toSeconds()),
          "",
          "");
    }
  }

  @Override
  public void close() {
    try {
      Files.deleteIfExists(folder.resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
