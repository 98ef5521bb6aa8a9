package tidemark.node.capture;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.capture.Release;
import tidemark.core.source.Event;
import tidemark.core.source.PgOutput;
import tidemark.node.cluster.Notes;
import tidemark.node.setup.Setup;
import tidemark.node.source.Source;
import tidemark.node.task.Complaint;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;

/** Feeds the source's log to the pacer, stops while throttled, and releases the log behind it. */
final class Reader {
  private static final Logger LOG = LoggerFactory.getLogger(Reader.class);
  private static final long RELEASE_NANOS = Duration.ofMillis(100).toNanos();
  private static final long THROTTLED_MILLIS = 5;
  private static final long RETENTION_CHECK_MILLIS = 5000;

  private final Source source;
  private final Setup setup;
  private final Pacer pacer;
  private final Notes notes;
  private final Complaint throttled = new Complaint(LOG);
  private final Complaint retention = new Complaint(LOG);
  private long lastReleaseNanos = System.nanoTime();

  Reader(Source source, Setup setup, Pacer pacer, Notes notes) {
    this.source = source;
    this.setup = setup;
    this.pacer = pacer;
    this.notes = notes;
  }

  /** While the source is away the attempt lives on, so that its marks let the replica be served. */
  void start(Scope attempt, boolean queuesAreRedundant) {
    attempt.keep(
        new Retry("source", notes::obstacle),
        connection -> {
          Source.Stream stream = source.stream(connection, setup.slot(), pacer.read());
          LOG.info(
              "following the source's log from {} on {} channels", pacer.read(), setup.channels());
          notes.obstacle("");
          attempt.spawn("watching the source", this::watchSource);
          try {
            Problem obstacle = follow(stream, new Release(queuesAreRedundant));
            LOG.error("{}", obstacle);
            notes.obstacle(obstacle.toString());
          } catch (IOException | SQLException | RuntimeException e) {
            attempt.fail(e); // Open transactions will be sent again, so they must be forgotten.
          }
        });
  }

  /** Returns only at a transaction that cannot be replicated. */
  private Problem follow(Source.Stream stream, Release release)
      throws IOException, SQLException, InterruptedException {
    PgOutput decoder = new PgOutput();
    while (true) {
      byte[] message = stream.next();
      Optional<Event> event = decoder.decode(message);
      if (event.isPresent() && !pacer.accept(event.get())) {
        Optional<Problem> obstacle = pacer.obstacle();
        if (obstacle.isPresent()) {
          return obstacle.get();
        }
        waitOutThrottle(stream, release);
      }
      release(stream, release, PgOutput.wantsReply(message));
    }
  }

  private void waitOutThrottle(Source.Stream stream, Release release)
      throws IOException, SQLException, InterruptedException {
    for (Optional<String> why = pacer.throttle(); why.isPresent(); why = pacer.throttle()) {
      throttled.warn("capture is throttled: " + why.get());
      Thread.sleep(THROTTLED_MILLIS);
      release(stream, release, false);
    }
  }

  private void release(Source.Stream stream, Release release, boolean asked)
      throws IOException, SQLException {
    long now = System.nanoTime();
    if (asked || now - lastReleaseNanos > RELEASE_NANOS) {
      lastReleaseNanos = now;
      stream.release(release.advance(pacer.lowestMark().lsn(), pacer.durable().consistent()));
    }
  }

  /**
   * Also ends the attempt if the event trigger has been disabled, which leaves no trace in the log.
   */
  private void watchSource() throws InterruptedException {
    while (true) {
      Thread.sleep(RETENTION_CHECK_MILLIS);
      try (Scope scope = new Scope()) {
        source.released(scope, setup.slot());
        Optional<Problem> risk = source.retentionRisk(scope, setup.slot());
        notes.warning(risk.map(Problem::toString).orElse(""));
        risk.ifPresent(problem -> retention.warn(problem.message(), problem.toString()));
      } catch (IOException | SQLException e) {
        // The reader reports a source that is away.
      }
    }
  }
}
