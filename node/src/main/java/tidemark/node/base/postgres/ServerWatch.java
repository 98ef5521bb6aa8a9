package tidemark.node.base.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.postgresql.util.PSQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.base.task.Scope;

/**
 * Tells a dead server from a slow statement, by pinging the server on a connection of its own.
 * Keepalives cannot: the kernel of a frozen server answers them. The first ping comes after a
 * quarter of the limit, so short work costs no connection.
 */
public final class ServerWatch {
  private static final Logger LOG = LoggerFactory.getLogger(ServerWatch.class);
  private static final int PINGS_PER_LIMIT = 4;

  private ServerWatch() {}

  /** Fails the scope once the server has not answered for this long. */
  public static void start(Scope scope, Database database, Duration limit) {
    scope.spawn("watching " + database.uri(), () -> scope.fail(silence(scope, database, limit)));
  }

  /** The same, but only this session fails, in its present or next statement. */
  public static void guard(Scope scope, Session session, Database database, Duration limit) {
    scope.spawn(
        "watching " + database.uri(),
        () -> {
          LOG.warn("{}", silence(scope, database, limit).getMessage());
          session.connection().abort(Runnable::run);
        });
  }

  /** Waits for it. An error that the server sends, as when it is full, counts as an answer. */
  private static SQLException silence(Scope scope, Database database, Duration limit)
      throws InterruptedException {
    long pauseMillis = limit.toMillis() / PINGS_PER_LIMIT;
    String seconds = Long.toString(limit.plusMillis(999).toSeconds());
    Map<String, String> timeouts =
        Map.of("connectTimeout", seconds, "loginTimeout", seconds, "socketTimeout", seconds);
    for (long answeredNanos = System.nanoTime(); ; ) {
      Thread.sleep(pauseMillis);
      try (Scope connection = scope.own(new Scope())) {
        Session session = database.open(connection, "watch", timeouts);
        for (; ; session.ping()) {
          answeredNanos = System.nanoTime();
          Thread.sleep(pauseMillis);
        }
      } catch (SQLException e) {
        if (e instanceof PSQLException error && error.getServerErrorMessage() != null) {
          answeredNanos = System.nanoTime();
        } else if (System.nanoTime() - answeredNanos > limit.toNanos()) {
          return new SQLException(
              "the server at %s has not answered for %s s".formatted(database.uri(), seconds),
              "08006",
              e);
        }
      }
    }
  }
}
