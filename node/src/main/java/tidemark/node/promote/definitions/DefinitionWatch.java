package tidemark.node.promote.definitions;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import tidemark.node.config.Config;
import tidemark.node.config.Copy;
import tidemark.node.config.DatabaseUri;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.task.Scope;

/** Polls the source's definitions, and stores each new reading on every copy. */
public final class DefinitionWatch {
  private static final long READ_MILLIS = 500;
  private static final long WRITE_MILLIS = 100;
  private static final Duration SILENCE = Duration.ofMinutes(2);

  /** A look at a large schema takes longer, and is repeated less often. */
  private static final int REST_PER_WORK = 40;

  private static final long LONGEST_REST_MILLIS = 5000;

  private final long queues;
  private volatile Optional<DefinitionReading> latest = Optional.empty();

  private DefinitionWatch(long queues) {
    this.queues = queues;
  }

  /** Each server has a thread of its own, so that none waits for another. */
  public static void start(Scope scope, Config config, long queues) {
    if (config.source() instanceof DatabaseUri source) {
      DefinitionWatch watch = new DefinitionWatch(queues);
      scope.keepQuietly("reading definitions", own -> watch.read(open(own, source)));
      for (Copy copy : config.copies()) {
        scope.keepQuietly("storing definitions", own -> watch.write(open(own, copy.uri())));
      }
    }
  }

  private static Session open(Scope scope, DatabaseUri uri) throws SQLException {
    return new Database("database", uri).open(scope, "definitions").impatient(SILENCE);
  }

  private void read(Session source) throws SQLException, InterruptedException {
    DefinitionReader reader = new DefinitionReader(source);
    while (true) {
      long started = System.nanoTime();
      Optional<DefinitionReading> reading = reader.tryRead();
      if (reading.isPresent() && reader.isComplete()) {
        latest = reading;
      }
      long worked = Duration.ofNanos(System.nanoTime() - started).toMillis();
      Thread.sleep(Math.max(READ_MILLIS, Math.min(LONGEST_REST_MILLIS, REST_PER_WORK * worked)));
    }
  }

  private void write(Session copy) throws SQLException, InterruptedException {
    copy.execute("SET lock_timeout = '100ms'; SET synchronous_commit = off");
    StoredDefinitions stored = new StoredDefinitions(copy);
    for (Optional<DefinitionReading> written = Optional.empty(); ; Thread.sleep(WRITE_MILLIS)) {
      Optional<DefinitionReading> reading = latest;
      if (!reading.equals(written)) {
        stored.store(reading.orElseThrow(), queues);
        written = reading;
      }
    }
  }
}
