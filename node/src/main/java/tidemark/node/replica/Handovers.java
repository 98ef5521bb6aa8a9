package tidemark.node.replica;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Tuple;
import tidemark.node.config.Config;
import tidemark.node.config.Copy;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.task.Scope;

/**
 * Fetches a row that was handed over on another shard. Any copy of that shard will do, so one that
 * does not answer is passed over for a while. The lanes of a node share the connections.
 */
public final class Handovers implements AutoCloseable {
  /** The trouble of a channel that has long been waiting for one. */
  public static final String AWAITED = "it waits for a row from another channel";

  private static final Map<String, String> IMPATIENT =
      Map.of("socketTimeout", "5", "loginTimeout", "2");
  private static final long AVOID_NANOS = Duration.ofSeconds(2).toNanos();

  private final List<Copy> others;
  private final Scope scope = new Scope();
  private final Map<Copy, Session> sessions = new HashMap<>();
  private final Map<Copy, Long> failedNanos = new HashMap<>();

  public Handovers(Config config, Copy self) {
    others =
        config.copies().stream()
            .filter(copy -> copy.site().equals(self.site()) && !copy.shard().equals(self.shard()))
            .toList();
  }

  static Optional<Tuple> read(Session session, long handover) throws SQLException {
    return session.first(
        "SELECT columns FROM tidemark_data.handover WHERE handover = ?",
        row ->
            Tuple.of(
                Arrays.stream((String[]) row.getArray(1).getArray())
                    .map(Optional::ofNullable)
                    .toList()),
        handover);
  }

  synchronized Optional<Tuple> fetch(long handover) {
    failedNanos.values().removeIf(then -> System.nanoTime() - then > AVOID_NANOS);
    return others.stream()
        .filter(copy -> !failedNanos.containsKey(copy))
        .flatMap(copy -> fetch(copy, handover).stream())
        .findFirst();
  }

  private Optional<Tuple> fetch(Copy copy, long handover) {
    try {
      if (!sessions.containsKey(copy)) {
        sessions.put(copy, new Database("replica", copy.uri()).open(scope, "handover", IMPATIENT));
      }
      return read(sessions.get(copy), handover);
    } catch (SQLException e) {
      if (Database.isAway(e)) {
        sessions.remove(copy);
      }
      failedNanos.put(copy, System.nanoTime());
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    scope.close();
  }
}
