package tidemark.lab;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.platform.commons.support.AnnotationSupport;
import tidemark.lab.rig.Wait;

/**
 * Lets a test start once there are {@link Cores} for it, in the order of arrival. JUnit finds it as
 * a service.
 *
 * <p>There are if the running tests have not claimed them all. Many tests mostly wait, so there
 * also are if that many have just been idle. JUnit's threads bound how far that goes.
 */
public final class Admission implements BeforeEachCallback {
  private static final int ALL = Runtime.getRuntime().availableProcessors();
  private static final Duration POLL = Duration.ofMillis(20);

  /** A new test needs about this long to show in the load. */
  private static final Duration IDLE_PERIOD = Duration.ofMillis(500);

  /** Each test's start, milliseconds and name. JUnit's own times include the wait for cores. */
  private static final Path TIMES = Path.of("target", "test-times.tsv");

  private static final ReentrantLock QUEUE = new ReentrantLock(true);
  private static int claimed;

  /** Cores that are given back at the close. */
  public record Claim(String test, int cores, Instant since) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      giveBack(this);
    }
  }

  @Override
  public void beforeEach(ExtensionContext test) {
    int cores =
        AnnotationSupport.findAnnotation(test.getTestMethod(), Cores.class)
            .or(() -> AnnotationSupport.findAnnotation(test.getTestClass(), Cores.class))
            .map(Cores::value)
            .orElse(Cores.USUAL);
    if (cores > 0) {
      String name =
          test.getRequiredTestClass().getSimpleName()
              + "."
              + test.getRequiredTestMethod().getName();
      test.getStore(Namespace.create(Admission.class)).put(Claim.class, claim(name, cores));
    }
  }

  public static Claim claim(String test, int wanted) {
    int cores = Math.min(wanted, ALL);
    QUEUE.lock();
    try {
      IdleCores idle = new IdleCores();
      while (!take(cores, idle.over(IDLE_PERIOD) >= cores + 1)) {
        Wait.sleep(POLL);
      }
      return new Claim(test, cores, Instant.now());
    } finally {
      QUEUE.unlock();
    }
  }

  private static synchronized boolean take(int cores, boolean areIdle) {
    boolean admitted = areIdle || claimed + cores <= ALL;
    claimed += admitted ? cores : 0;
    return admitted;
  }

  private static synchronized void giveBack(Claim claim) throws IOException {
    claimed -= claim.cores();
    long millis = Duration.between(claim.since(), Instant.now()).toMillis();
    String line = "%s\t%d\t%s%n".formatted(claim.since(), millis, claim.test());
    Files.writeString(TIMES, line, CREATE, APPEND);
  }
}
