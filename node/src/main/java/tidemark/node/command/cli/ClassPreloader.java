package tidemark.node.command.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Has idle processors load and verify the classes of a start, before its one thread gets to them.
 * None is initialized, so a list that is out of date only gains less. {@code
 * journal/experiments/draining/classes.py} writes the lists.
 */
final class ClassPreloader {
  /** Those of a capture node. */
  static final String OF_NODE = "classes-of-node.txt";

  /** Those that {@code run} needs beyond them. */
  static final String OF_RUN = "classes-of-run.txt";

  private static final int FEWEST_PROCESSORS = 8;
  private static final int THREADS = 3;

  private ClassPreloader() {}

  static void start(boolean hasAllRoles) {
    if (Runtime.getRuntime().availableProcessors() >= FEWEST_PROCESSORS) {
      WarmUp.inBackground(() -> start(OF_NODE));
      if (hasAllRoles) {
        WarmUp.inBackground(() -> start(OF_RUN));
      }
    }
  }

  private static void start(String list) {
    if (!hasArchive()) {
      Queue<String> names = names(list);
      for (int i = 0; i < THREADS; i++) {
        WarmUp.inBackground(() -> loadAll(names));
      }
    }
  }

  private static boolean hasArchive() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .anyMatch(option -> option.matches("-XX:(AOTCache|SharedArchiveFile)=.*"));
  }

  /** Each line has a package, and then the names of its classes. */
  static Queue<String> names(String list) {
    Queue<String> names = new ConcurrentLinkedQueue<>();
    try (InputStream in = ClassPreloader.class.getResourceAsStream(list)) {
      for (String line : new String(in.readAllBytes(), UTF_8).split("\n", -1)) {
        String[] words = line.split(" ", -1);
        for (int i = 1; i < words.length; i++) {
          names.add(words[0] + "." + words[i]);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return names;
  }

  private static void loadAll(Queue<String> names) {
    for (String name = names.poll(); name != null; name = names.poll()) {
      load(name);
    }
  }

  /** Returns false if this Java, or this build, has no such class. */
  static boolean load(String name) {
    try {
      // Asking for its members has it verified.
      var unused =
          Class.forName(name, false, ClassPreloader.class.getClassLoader()).getConstructors();
      return true;
    } catch (ClassNotFoundException | LinkageError e) {
      return false;
    }
  }
}
