package tidemark.node.role.apply.versions;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.apply.AwaitedRow;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.versions.storage.HandoverTable;

/**
 * Fetches a row that a key update moved here from another shard. Any copy of that shard will do, so
 * one that does not answer, or may hold another history, is skipped for a while. All apply
 * connections of a node share these sessions.
 */
final class MovedRowFetcher implements AutoCloseable {
  /** A handover is named by its LSN, which a restored source gives out again. */
  @FunctionalInterface
  public interface HistoryCheck {
    boolean isOfThePresent(Installation copy) throws SQLException;
  }

  private static final Map<String, String> SHORT_TIMEOUTS =
      Map.of("socketTimeout", "5", "loginTimeout", "2");
  private static final long AVOID_NANOS = Duration.ofSeconds(2).toNanos();

  private static final String SENDER = Sql.load(MovedRowFetcher.class, "sender.sql");

  /** The gate keeps such a session on a copy for as long as it rebuilds that. */
  private static final String IS_BEING_REBUILT =
      "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database()"
          + " AND application_name = 'tidemark rebuild' AND usename = session_user)";

  private final List<Copy> others;
  private final List<Copy> peers;
  private final HistoryCheck history;

  /** A generator cannot, and need not repeat its commits' times. */
  private final boolean canBeRestored;

  private final Scope scope = new Scope();
  private final Map<Copy, Session> sessions = new HashMap<>();
  private final Set<Copy> ofThePresent = new HashSet<>();
  private final Map<Copy, Long> failedNanos = new HashMap<>();

  public MovedRowFetcher(Config config, Copy self, HistoryCheck history) {
    this.history = history;
    canBeRestored = config.source() instanceof DatabaseUri;
    others =
        config.copies().stream()
            .filter(copy -> copy.site().equals(self.site()) && !copy.shard().equals(self.shard()))
            .toList();
    peers =
        config.copies().stream()
            .filter(copy -> copy.site().equals(self.site()) && copy.shard().equals(self.shard()))
            .filter(copy -> !copy.name().equals(self.name()))
            .toList();
  }

  /** Looks in the copy that {@code own} is connected to, or else brings the large values there. */
  Optional<Tuple> find(long handover, TimedLsn commit, Session own) throws SQLException {
    long commitMicros = canBeRestored ? commit.micros() : 0;
    return HandoverTable.read(handover, commitMicros, own, own)
        .or(() -> fetch(handover, commitMicros, own));
  }

  private synchronized Optional<Tuple> fetch(long handover, long commitMicros, Session own) {
    failedNanos.values().removeIf(then -> System.nanoTime() - then > AVOID_NANOS);
    Optional<Tuple> lost = Optional.empty();
    for (Copy copy : others) {
      Optional<Tuple> row =
          failedNanos.containsKey(copy)
              ? Optional.empty()
              : fetch(copy, handover, commitMicros, own);
      if (row.filter(found -> found.columns() > 0).isPresent()) {
        return row;
      }
      lost = lost.or(() -> row); // Another copy of that shard may have the row.
    }
    return lost;
  }

  private Optional<Tuple> fetch(Copy copy, long handover, long commitMicros, Session own) {
    try {
      return HandoverTable.read(handover, commitMicros, sessionToSender(copy), own);
    } catch (SQLException e) {
      failed(copy, e);
      return Optional.empty();
    }
  }

  /** Empty unless this copy has the channel that saves the row. */
  static Optional<AwaitedRow.Sender> sender(Session session, long handover) throws SQLException {
    return session.first(
        SENDER,
        row ->
            new AwaitedRow.Sender(
                row.getBoolean(1),
                new Lsn(row.getLong(2)),
                new Lsn(row.getLong(3)),
                commitsByHandover((Object[]) row.getArray(4).getArray())),
        handover,
        Change.senderOf(handover));
  }

  private static Map<Long, Lsn> commitsByHandover(Object[] pairs) {
    Map<Long, Lsn> commits = new HashMap<>();
    for (Object each : pairs) {
      Long[] pair = (Long[]) each;
      commits.put(pair[0], new Lsn(pair[1]));
    }
    return commits;
  }

  /** That channel on the other shards' copies, as far as they answer. */
  synchronized List<AwaitedRow.Sender> senders(long handover) {
    List<AwaitedRow.Sender> senders = new ArrayList<>();
    for (Copy copy : others) {
      try {
        if (copy.shard().holds(Change.senderOf(handover))) {
          sender(sessionToSender(copy), handover).ifPresent(senders::add);
        }
      } catch (SQLException e) {
        failed(copy, e);
      }
    }
    return senders;
  }

  /** A channel of this shard on its other copies, as far as they answer. */
  synchronized List<AwaitedRow.Peer> peers(int channel) {
    List<AwaitedRow.Peer> found = new ArrayList<>();
    for (Copy copy : peers) {
      try {
        Session session = sessionTo(copy);
        if (session.queryBoolean(IS_BEING_REBUILT)) {
          found.add(new AwaitedRow.Peer(true, Lsn.ZERO));
        } else if (new Installation(session)
            .stored()
            .flatMap(Installation.Stored::setup)
            .isPresent()) {
          session
              .first(
                  "SELECT applied_lsn FROM tidemark_data.channel WHERE channel = ?",
                  row -> new AwaitedRow.Peer(false, new Lsn(row.getLong(1))),
                  channel)
              .ifPresent(found::add);
        }
      } catch (SQLException e) {
        failed(copy, e);
      }
    }
    return found;
  }

  /** Checks once for each session: an old disk needs a restart, and new queues a new fetcher. */
  private Session sessionToSender(Copy copy) throws SQLException {
    Session session = sessionTo(copy);
    if (!ofThePresent.contains(copy) && !history.isOfThePresent(new Installation(session))) {
      throw new SQLException("the copy may hold another history", "55000");
    }
    ofThePresent.add(copy);
    return session;
  }

  private Session sessionTo(Copy copy) throws SQLException {
    if (!sessions.containsKey(copy)) {
      sessions.put(copy, Database.replica(copy.uri()).open(scope, "handover", SHORT_TIMEOUTS));
    }
    return sessions.get(copy);
  }

  private void failed(Copy copy, SQLException failure) {
    if (Database.isUnavailable(failure)) {
      sessions.remove(copy);
      ofThePresent.remove(copy);
    }
    failedNanos.put(copy, System.nanoTime());
  }

  @Override
  public void close() {
    scope.close();
  }
}
