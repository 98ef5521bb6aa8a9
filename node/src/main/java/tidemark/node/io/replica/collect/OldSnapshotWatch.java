package tidemark.node.io.replica.collect;

import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import tidemark.node.base.postgres.Session;

/**
 * Watches for a reader's old snapshot, which keeps every version of every row from being removed.
 *
 * <p>An update that finds no room on its page takes a new entry in the key's index, and the test
 * for uniqueness then visits all the earlier ones. That cost grows with the square of the moves, so
 * while a pin lasts, rows that move are given room to stay: the more, the more they have needed.
 */
final class OldSnapshotWatch {
  /** As in table.sql. */
  private static final int USUAL_FILLFACTOR = 85;

  private static final int ROUNDS_UNTIL_LONG = 3;
  private static final long LEAST_UPDATES = 10_000;

  /** Inserted rows would get the same room, and have no use for it. */
  private static final int UPDATES_FOR_EACH_INSERT = 4;

  private static final String OLDEST_SNAPSHOT =
      """
      SELECT backend_xmin FROM pg_stat_activity
      WHERE datname = current_database() AND backend_xmin IS NOT NULL AND usesysid IS NOT NULL AND pid <> pg_backend_pid()
      ORDER BY age(backend_xmin) DESC LIMIT 1
      """;

  private Optional<String> horizon = Optional.empty();
  private Map<String, TableStatistics> atStart = Map.of();
  private int rounds;

  /** Once in each of the {@link OldVersionCollector}'s rounds. */
  void look(Session session, Map<String, TableStatistics> statistics) throws SQLException {
    Optional<String> before = horizon;
    horizon = session.first(OLDEST_SNAPSHOT, row -> row.getString(1));
    rounds = horizon.isPresent() && horizon.equals(before) ? rounds + 1 : 0;
    atStart = rounds == 0 ? statistics : atStart;
  }

  /** Whether the oldest snapshot is that of the last round, so that a vacuum would free nothing. */
  boolean holds() {
    return rounds > 0;
  }

  /** The room that it leaves empty is never much more than the dead versions have taken already. */
  int fillfactor(String table, TableStatistics now) {
    TableStatistics then = atStart.getOrDefault(table, now);
    long updates = now.updates() - then.updates();
    long inserts = now.inserts() - then.inserts();
    if (rounds < ROUNDS_UNTIL_LONG || updates < LEAST_UPDATES + UPDATES_FOR_EACH_INSERT * inserts) {
      return USUAL_FILLFACTOR;
    }
    return updates < now.rows() ? 50 : updates < 3 * now.rows() ? 25 : 10;
  }
}
