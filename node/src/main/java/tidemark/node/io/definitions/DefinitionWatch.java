package tidemark.node.io.definitions;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * Polls the source's definitions, and stores each new reading on every copy. Readings are what the
 * event trigger's reports are added to, and they find the changes that fire no trigger.
 */
public final class DefinitionWatch {
  private static final long READ_MILLIS = 500;
  private static final long ROLES_MILLIS = 125;
  private static final long POLL_MILLIS = 10;
  private static final Duration NETWORK_TIMEOUT = Duration.ofMinutes(2);

  /**
   * The pause between checks is this multiple of the time that one took, within limits, so a large
   * schema is checked less often.
   */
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
      scope.spawnQuietlyWithRetry(
          "reading definitions", own -> watch.read(open(own, Database.source(source))));
      for (Copy copy : config.copies()) {
        scope.spawnQuietlyWithRetry(
            "storing definitions", own -> watch.write(open(own, Database.replica(copy.uri()))));
      }
    }
  }

  private static Session open(Scope scope, Database database) throws SQLException {
    return database.open(scope, "definitions").withNetworkTimeout(NETWORK_TIMEOUT);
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
      followRoles(
          reader, Math.max(READ_MILLIS, Math.min(LONGEST_REST_MILLIS, REST_PER_WORK * worked)));
    }
  }

  /** Policies go by the roles, and a look at those costs the same whatever the schema's size. */
  private void followRoles(DefinitionReader reader, long millis)
      throws SQLException, InterruptedException {
    long end = System.nanoTime() + Duration.ofMillis(millis - ROLES_MILLIS).toNanos();
    for (Thread.sleep(ROLES_MILLIS); System.nanoTime() - end < 0; Thread.sleep(ROLES_MILLIS)) {
      String roles = reader.roles();
      latest = latest.map(reading -> reading.withRoles(roles));
    }
  }

  private void write(Session copy) throws SQLException, InterruptedException {
    copy.execute("SET lock_timeout = '100ms'; SET synchronous_commit = off");
    StoredDefinitions stored = new StoredDefinitions(copy);
    for (Optional<DefinitionReading> written = Optional.empty(); ; Thread.sleep(POLL_MILLIS)) {
      Optional<DefinitionReading> reading = latest;
      if (!reading.equals(written)) {
        stored.store(reading.orElseThrow(), queues);
        written = reading;
      }
    }
  }
}
