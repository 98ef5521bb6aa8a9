package tidemark.node.base.task;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.config.ConfigException;

/** Retries work until it succeeds, and logs the reason for failing once rather than each time. */
public final class Retry {
  private static final Logger LOG = LoggerFactory.getLogger(Retry.class);
  private static final long FIRST_PAUSE_MILLIS = 20;
  private static final long LONGEST_PAUSE_MILLIS = 500;
  private static final long LONG_RUN_NANOS = Duration.ofSeconds(5).toNanos();
  private static volatile boolean silenced;

  /** One try. What it starts in the scope ends when it returns or throws. */
  @FunctionalInterface
  public interface Work {
    void run(Scope scope) throws Exception;
  }

  private final String subject;
  private final Consumer<String> onFailure;
  private final RateLimitedLog problemLog = new RateLimitedLog(LOG);

  /**
   * {@code subject} begins each log line; {@code onFailure} is given the reason for each failure.
   */
  public Retry(String subject, Consumer<String> onFailure) {
    this.subject = subject;
    this.onFailure = onFailure;
  }

  public Retry(String subject) {
    this(subject, reason -> {});
  }

  /**
   * Returns when an attempt succeeds. Otherwise only an interrupt or a bad configuration ends it.
   */
  public void run(Work work) throws InterruptedException {
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(pause * 2, LONGEST_PAUSE_MILLIS)) {
      long started = System.nanoTime();
      try (Scope scope = new Scope()) {
        // Run the work on its own thread, so that an interrupt of this one closes the sockets that
        // the work is blocked on.
        scope.runInterruptibly(subject, () -> work.run(scope));
        return;
      } catch (InterruptedException | ConfigException e) {
        throw e;
      } catch (Exception e) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        report(e);
      }
      if (System.nanoTime() - started > LONG_RUN_NANOS) {
        pause = FIRST_PAUSE_MILLIS;
      }
      Thread.sleep(pause);
    }
  }

  /** Stops logging failures, which are expected while the process shuts down. */
  public static void silence() {
    silenced = true;
  }

  String subject() {
    return subject;
  }

  private void report(Exception failure) {
    String reason = reason(failure);
    onFailure.accept(reason);
    if (silenced || !problemLog.isDue(reason)) {
      return;
    }
    Throwable cause = unwrap(failure);
    if (cause instanceof ProblemException) {
      LOG.error("{}: {}", subject, reason);
    } else if (cause instanceof RuntimeException && !(cause instanceof UncheckedIOException)) {
      LOG.error("{}: internal error", subject, cause);
    } else {
      LOG.warn("{}: {}; trying again", subject, reason);
      LOG.debug("the failure in full", cause);
    }
  }

  public static String reason(Throwable failure) {
    Throwable cause = unwrap(failure);
    return cause.getMessage() == null ? cause.getClass().getSimpleName() : cause.getMessage();
  }

  public static Throwable unwrap(Throwable failure) {
    boolean wrapper =
        failure instanceof ExecutionException || failure instanceof CompletionException;
    return wrapper && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
  }
}
