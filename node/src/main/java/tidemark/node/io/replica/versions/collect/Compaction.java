package tidemark.node.io.replica.versions.collect;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import tidemark.core.versions.collect.CompactionSchedule;
import tidemark.core.versions.collect.CompactionSchedule.Choice;
import tidemark.core.versions.collect.CompactionSchedule.Storage;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.PastSnapshot;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * Shrinks the tables that a busy spell, a stall, a batch or an old snapshot has bloated: readers
 * scan their empty pages too, and each vacuum scans their whole indexes.
 *
 * <p>Vacuum's own truncation never gets its lock on a busy table. So the live rows are copied to a
 * new file, in a way that old snapshots do not notice. All readers and workers wait meanwhile. With
 * little bloat, this is done only in a gap between readers. But much bloat makes readers so slow
 * that they leave no gap, and then the compaction <em>insists</em>: new readers queue until those
 * in front have finished.
 */
final class Compaction {
  private static final Logger LOG = LoggerFactory.getLogger(Compaction.class);

  private static final long BLOCKING_ABOVE_BYTES = 128 << 20;
  private static final long MAX_BYTES_COPIED = 256 << 20;
  private static final long BYTES_READ_IN_A_SECOND = 256 << 20;
  private static final int PAGES_FOR_EACH_USED = 4;

  /**
   * A large table of current rows is considered for compaction only after this many scans since it
   * last was.
   */
  private static final int MIN_SCANS = 20;

  /** The workers get so many times as long to catch up as a compaction took, before the next. */
  private static final int REST = 4;

  private static final long POLL_MILLIS = 20;
  private static final Duration PAUSE = Duration.ofSeconds(10);
  private static final Duration WAIT_FOR_WORKERS = Duration.ofMillis(500);
  private static final String QUERY_CANCELED = "57014";
  private static final String UNDEFINED_TABLE = "42P01";

  /** Rows that are dead, but not yet to every snapshot, have to be copied too. */
  private static final String HAS_AT_MOST =
      "SELECT count(*) + pg_stat_get_dead_tuples('%1$s'::regclass) <= %2$d FROM (SELECT FROM %1$s LIMIT %2$d + 1) live";

  /** A parent reads a partition that has left it only from the same files. See parents.sql. */
  private static final String HAS_LEFT_A_PARENT =
      "SELECT EXISTS (SELECT FROM tidemark_data.attached WHERE member = ? AND storage IS NOT NULL)";

  private static final String IS_BLOATED = Sql.load(Compaction.class, "bloated.sql");

  /** {@code CLUSTER} cannot use every index that a user may have declared. */
  private static final String KEY_INDEX =
      """
      SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid
      WHERE indrelid = ?::regclass AND relname ^@ 'key_' AND indisvalid AND indpred IS NULL AND pg_index_has_property(oid, 'clusterable')
      """;

  /** The workers' transactions are short, and not counted. */
  private static final String READERS =
      "SELECT virtualtransaction FROM pg_locks WHERE relation = ?::regclass GROUP BY 1 HAVING every(mode <> 'RowExclusiveLock')";

  /**
   * @param watch within which the table's present readers must finish, before anyone is held up
   * @param limit on the wait for the lock and the copying together
   */
  private record Limits(Duration watch, Duration lockWait, Duration limit) {}

  private static final Limits NONBLOCKING_LIMITS =
      new Limits(Duration.ofMillis(POLL_MILLIS), Duration.ofMillis(50), Duration.ofMillis(500));

  private record Part(TableLayout layout, boolean isUndo) {
    String name() {
      return isUndo ? layout.undo() : layout.current();
    }
  }

  private enum Outcome {
    COMPACTED,
    /** Nobody was held up. */
    PUT_OFF,
    FAILED
  }

  private final Session session;
  private final Limits blockingLimits;
  private final CompactionSchedule schedule = new CompactionSchedule();
  private final Map<Long, Part> parts = new HashMap<>();
  private final Map<String, Long> scansAtLastLook = new HashMap<>();
  private Duration pauseAfterFailure = Duration.ofMinutes(1);

  /**
   * It does not insist again before this time, by which the workers should have caught up. Until
   * then the undo tables are full.
   */
  private long mayInsistNanos = System.nanoTime();

  /** By the table's name, for those whose readers were too long to queue behind. */
  private final Map<String, Long> backOffUntilNanos = new HashMap<>();

  /** With a {@code limit} of zero it never insists. */
  Compaction(Session session, Duration limit) {
    this.session = session;
    blockingLimits = new Limits(limit, limit.dividedBy(4).plusMillis(1), limit);
  }

  /**
   * Call once in each pass, after collecting.
   *
   * @param isSnapshotUnchanged see {@link OldSnapshotWatch#isUnchanged}
   */
  void observe(
      Collection<TableLayout> layouts,
      Map<String, TableStatistics> statistics,
      boolean isSnapshotUnchanged)
      throws SQLException, InterruptedException {
    parts.clear();
    List<Storage> all = new ArrayList<>();
    for (TableLayout layout : layouts) {
      TableStatistics current = statistics.get(layout.name("current"));
      TableStatistics undo = statistics.get(layout.name("undo"));
      // Old versions are about as wide as the current ones.
      long room = undo.pages() * Math.max(1, current.plannedRows() / Math.max(1, current.pages()));
      boolean isBurden = undo.bytes() > Math.max(BLOCKING_ABOVE_BYTES, current.bytes());
      parts.put(undo.oid(), new Part(layout, true));
      // Vacuum may count a row for each empty page, since inflate_row_estimate() has said so.
      all.add(storage(undo, Math.max(0, undo.rows() - undo.pages()), room, isBurden));
      if (current.bytes() <= BLOCKING_ABOVE_BYTES) {
        // A low fillfactor would leave the new file as sparse.
        if (current.fillfactor() >= OldSnapshotWatch.USUAL_FILLFACTOR) {
          parts.put(current.oid(), new Part(layout, false));
        }
        all.add(storage(current, current.rows(), current.pages(), false));
      } else if (!isSnapshotUnchanged) {
        trimLarge(new Part(layout, false), current);
      }
    }
    schedule.observe(all, System.nanoTime());
  }

  /** Compacts what is due, in the pause between two passes. */
  void runUntil(long endNanos) throws SQLException, InterruptedException {
    while (System.nanoTime() - endNanos < 0) {
      Optional<Choice> next = schedule.next();
      if (next.isEmpty()) {
        return;
      }
      long began = System.nanoTime();
      Outcome outcome = trim(next.get());
      long ended = System.nanoTime();
      schedule.spent(ended - began);
      if (outcome == Outcome.COMPACTED) {
        schedule.compacted(next.get());
      } else if (outcome == Outcome.FAILED) {
        schedule.failed(next.get());
      }
      TimeUnit.NANOSECONDS.sleep(Math.min(REST * (ended - began), endNanos - ended));
    }
  }

  private static Storage storage(TableStatistics table, long live, long room, boolean isBurden) {
    return new Storage(
        table.oid(), table.bytes() + table.toastBytes(), live + table.deadRows(), room, isBurden);
  }

  private Outcome trim(Choice choice) throws SQLException, InterruptedException {
    Part part = parts.get(choice.oid());
    if (part == null
        || !session.queryBoolean(HAS_AT_MOST.formatted(part.name(), choice.mostRows()))) {
      return Outcome.PUT_OFF;
    }
    if (choice.isBurden() && !blockingLimits.limit().isZero()) {
      return insist(part);
    }
    return readersFinish(part, NONBLOCKING_LIMITS)
        ? rewrite(part, NONBLOCKING_LIMITS)
        : Outcome.PUT_OFF;
  }

  /** Only scans gain from it, and it is read whole while it is locked. */
  private void trimLarge(Part current, TableStatistics statistics)
      throws SQLException, InterruptedException {
    long before = scansAtLastLook.computeIfAbsent(current.name(), name -> statistics.scans());
    if (Math.abs(statistics.scans() - before) < MIN_SCANS || !mayInsist(current)) {
      return;
    }
    scansAtLastLook.put(current.name(), statistics.scans());
    long mostBytes = blockingLimits.limit().toSeconds() * BYTES_READ_IN_A_SECOND;
    if (session.queryBoolean(
        IS_BLOATED,
        BLOCKING_ABOVE_BYTES,
        mostBytes,
        PAGES_FOR_EACH_USED,
        MAX_BYTES_COPIED,
        current.name())) {
      insist(current);
    }
  }

  private boolean mayInsist(Part part) {
    long now = System.nanoTime();
    return now - mayInsistNanos >= 0 && now - backOffUntilNanos.getOrDefault(part.name(), now) >= 0;
  }

  private void backOff(Part part, Duration pause) {
    backOffUntilNanos.put(part.name(), System.nanoTime() + pause.toNanos());
  }

  private Outcome insist(Part part) throws SQLException, InterruptedException {
    if (!mayInsist(part)) {
      return Outcome.PUT_OFF;
    }
    // Makes an autovacuum cancel itself, which would otherwise count as a long reader.
    session.execute(
        "DO $$ BEGIN SET LOCAL lock_timeout = '2s'; LOCK %s IN SHARE UPDATE EXCLUSIVE MODE; END $$"
            .formatted(part.name()));
    if (!readersFinish(part, blockingLimits)) {
      backOff(part, blockingLimits.watch().multipliedBy(3));
      return Outcome.PUT_OFF;
    }
    Outcome outcome = rewrite(part, blockingLimits);
    mayInsistNanos = System.nanoTime() + PAUSE.toNanos();
    // It blocked everyone for nothing, which must become rare, whatever the reason.
    if (outcome == Outcome.FAILED) {
      backOff(part, pauseAfterFailure);
      if (pauseAfterFailure.toHours() < 4) {
        pauseAfterFailure = pauseAfterFailure.multipliedBy(2);
      }
    }
    return outcome;
  }

  private Outcome rewrite(Part part, Limits limits) throws SQLException {
    if (session.queryBoolean(HAS_LEFT_A_PARENT, part.layout().table().id())) {
      return Outcome.PUT_OFF;
    }
    String statement = statement(part, limits);
    if (!PastSnapshot.tryExcludeSnapshots(session)) {
      return Outcome.PUT_OFF;
    }
    boolean insists = limits.equals(blockingLimits);
    long started = System.nanoTime();
    try {
      // Makes CLUSTER use the index, whatever the planner would estimate: a sequential scan would
      // read the empty pages.
      session.execute(
          "SET lock_timeout = %d; SET statement_timeout = %d; SET seq_page_cost = 1000"
              .formatted(limits.lockWait().toMillis(), limits.limit().toMillis()));
      session.execute(statement);
      LOG.atLevel(insists ? Level.INFO : Level.DEBUG)
          .log("compacted {} in {} ms", part.name(), millisSince(started));
      return Outcome.COMPACTED;
    } catch (SQLException e) {
      if (session.connection().isClosed()) {
        throw e;
      }
      // A user's index that cannot be built again must not stop the collector.
      boolean isUsual =
          Database.isLockWait(e)
              || QUERY_CANCELED.equals(e.getSQLState())
              || UNDEFINED_TABLE.equals(e.getSQLState());
      LOG.atLevel(insists || !isUsual ? Level.WARN : Level.DEBUG)
          .log(
              "gave up compacting {} after {} ms: {}",
              part.name(),
              millisSince(started),
              Database.firstLine(e));
      return Outcome.FAILED;
    } finally {
      session.execute(
          "RESET statement_timeout; RESET seq_page_cost; SELECT pg_advisory_unlock_all(); "
              + OldVersionCollector.SET_LOCK_TIMEOUT);
    }
  }

  /**
   * Readers lock the parent first, and workers never. So the workers go on while this queues there
   * behind a reader. {@code VACUUM} cannot follow another statement in a transaction.
   */
  private String statement(Part part, Limits limits) throws SQLException {
    Optional<String> index =
        part.isUndo()
            ? session.first(KEY_INDEX, row -> row.getString(1), part.name())
            : Optional.empty();
    if (index.isEmpty()) {
      return "VACUUM FULL " + part.name();
    }
    return "DO $$ BEGIN LOCK ONLY %s; SET LOCAL lock_timeout = %d; CLUSTER %s USING %s; END $$"
        .formatted(
            part.layout().versions(),
            Math.min(limits.lockWait().toMillis(), WAIT_FOR_WORKERS.toMillis()),
            part.name(),
            Sql.name(index.get()));
  }

  private static long millisSince(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos).toMillis();
  }

  private boolean readersFinish(Part part, Limits limits)
      throws SQLException, InterruptedException {
    long end = System.nanoTime() + limits.watch().toNanos();
    Set<String> left = new HashSet<>(session.texts(READERS, part.name()));
    while (!left.isEmpty() && System.nanoTime() - end < 0) {
      Thread.sleep(POLL_MILLIS);
      left.retainAll(session.texts(READERS, part.name()));
    }
    return left.isEmpty();
  }
}
