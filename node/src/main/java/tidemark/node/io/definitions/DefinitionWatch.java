package tidemark.node.io.definitions;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * Reads the source's definitions as soon as capture has decoded a commit with DDL, and stores each
 * new reading on every copy. It also polls, for the changes that fire no event trigger.
 */
public final class DefinitionWatch {
  private static final long READ_MILLIS = 500;
  private static final long POLL_MILLIS = 10;
  private static final Duration NETWORK_TIMEOUT = Duration.ofMinutes(2);

  /**
   * The pause between checks is this multiple of the time that one took, within limits, so a large
   * schema is checked less often.
   */
  private static final int REST_PER_WORK = 40;

  private static final long LONGEST_REST_MILLIS = 5000;

  /** However much DDL there is, reading takes at most a tenth of a core on the source. */
  private static final int REST_PER_WORK_AFTER_DDL = 9;

  /**
   * A commit is in the WAL before others can see it. Its transaction keeps this lock until then.
   */
  private static final String ANY_STILL_COMMITTING =
      "SELECT EXISTS (SELECT FROM pg_locks WHERE transactionid::text = ANY (?::text[]))";

  private final long queues;
  private final UnreadDdl unread;
  private volatile Optional<DefinitionReading> latest = Optional.empty();

  private DefinitionWatch(long queues, UnreadDdl unread) {
    this.unread = unread;
    this.queues = queues;
  }

  /** Each server has a thread of its own, so that none waits for another. */
  public static void start(Scope scope, Config config, long queues, UnreadDdl unread) {
    if (config.source() instanceof DatabaseUri source) {
      DefinitionWatch watch = new DefinitionWatch(queues, unread);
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
      List<UnreadDdl.Commit> commits = unread.all();
      boolean visible = areVisible(source, commits);
      Optional<DefinitionReading> reading = reader.tryRead();
      if (reading.isPresent() && reader.isComplete()) {
        latest = reading;
        if (visible) {
          unread.markRead(commits);
        }
      }
      sleep(Duration.ofNanos(System.nanoTime() - started).toMillis());
    }
  }

  private static boolean areVisible(Session source, List<UnreadDdl.Commit> commits)
      throws SQLException {
    String[] xids =
        commits.stream().map(each -> Integer.toUnsignedString(each.xid())).toArray(String[]::new);
    return xids.length == 0 || !source.queryBoolean(ANY_STILL_COMMITTING, (Object) xids);
  }

  private void sleep(long workedMillis) throws InterruptedException {
    long longest =
        Math.max(READ_MILLIS, Math.min(LONGEST_REST_MILLIS, REST_PER_WORK * workedMillis));
    long rested = Math.min(longest, REST_PER_WORK_AFTER_DDL * workedMillis);
    Thread.sleep(rested);
    for (; rested < longest && unread.all().isEmpty(); rested += POLL_MILLIS) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void write(Session copy) throws SQLException, InterruptedException {
    copy.execute("SET lock_timeout = '100ms'; SET synchronous_commit = off");
    StoredDefinitions stored = new StoredDefinitions(copy);
    for (Optional<DefinitionReading> written = Optional.empty(); ; Thread.sleep(POLL_MILLIS)) {
      Optional<DefinitionReading> reading =
          latest.map(each -> each.withMissedDdl(unread.firstAbove(each.lsn())));
      if (!reading.equals(written)) {
        stored.store(reading.orElseThrow(), queues);
        written = reading;
      }
    }
  }
}
