package tidemark.node.io.source.physical;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import tidemark.core.Problem;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.node.base.config.Decoding;
import tidemark.node.base.postgres.Session;

/** What {@code tidemark check} says about the choice of decoder. */
public final class PhysicalDecodingAdvice {
  /** From about this rate on, the source's one logical walsender begins to add lag. */
  private static final long BUSY_ROWS_PER_SECOND = 30_000;

  /** No row takes less WAL, so a source that writes too little WAL need not be watched for long. */
  private static final long MIN_BYTES_PER_ROW = 20;

  private static final Duration WAL_SAMPLE = Duration.ofMillis(100);

  /** Backends report their statistics about once a second. */
  private static final Duration ROWS_SAMPLE = Duration.ofSeconds(2);

  private static final String WAL_BYTES = "SELECT pg_current_wal_insert_lsn() - '0/0'";
  private static final String ROWS_WRITTEN =
      "SELECT tup_inserted + tup_updated + tup_deleted FROM pg_stat_database WHERE datname = current_database()";
  private static final String OTHER_DATABASES =
      "SELECT datname FROM pg_database WHERE NOT datistemplate AND datname <> current_database() ORDER BY 1 LIMIT 10";

  private PhysicalDecodingAdvice() {}

  /** Changes nothing, and streams no WAL. */
  public static List<Problem> warnings(Session session, Decoding chosen) throws SQLException {
    Optional<String> obstacle = obstacle(session);
    List<Problem> warnings = new ArrayList<>();
    if (chosen == Decoding.PHYSICAL) {
      warnings.add(obstacle.isPresent() ? unusable(obstacle.get()) : everyDatabase(session));
    } else if (obstacle.isEmpty()
        && rate(session, WAL_BYTES, WAL_SAMPLE) >= BUSY_ROWS_PER_SECOND * MIN_BYTES_PER_ROW) {
      long rows = rate(session, ROWS_WRITTEN, ROWS_SAMPLE);
      if (rows >= BUSY_ROWS_PER_SECOND) {
        warnings.add(wouldHelp(rows));
      }
    }
    return warnings;
  }

  private static Optional<String> obstacle(Session session) throws SQLException {
    try {
      LayoutReader.checkServer(session);
      SlotAdvancer.checkPossible(session);
      return Optional.empty();
    } catch (UndecodableWalException e) {
      return Optional.of(e.detail());
    }
  }

  /** How much the query's number grows in a second. */
  private static long rate(Session session, String query, Duration sample) throws SQLException {
    long before = session.number(query);
    long began = System.nanoTime();
    LockSupport.parkNanos(sample.toNanos());
    long growth = session.number(query) - before;
    return (long) (growth * 1e9 / Math.max(sample.toNanos(), System.nanoTime() - began));
  }

  private static Problem unusable(String obstacle) {
    return new Problem(
        "physical decoding cannot be used with this source, so its walsender will decode",
        "The reason: " + obstacle,
        "Remove the cause, or set decoding = \"logical\".");
  }

  private static Problem everyDatabase(Session session) throws SQLException {
    List<String> others = session.texts(OTHER_DATABASES);
    return new Problem(
        "with physical decoding, capture receives the WAL of every database of the source's server",
        "That includes excluded tables, the roles' password hashes%s. Tidemark neither stores nor logs it."
            .formatted(
                others.isEmpty() ? "" : ", and these databases: " + String.join(", ", others)),
        "Protect the capture nodes and their connections as you would a standby, or set decoding = \"logical\".");
  }

  private static Problem wouldHelp(long rowsPerSecond) {
    return new Problem(
        "physical decoding would lower the lag and the load on the source",
        "The source is writing about %d rows a second, all of which one walsender has to decode."
            .formatted(rowsPerSecond),
        "Use --decoding physical, if capture may receive the WAL of every database of that server.");
  }
}
