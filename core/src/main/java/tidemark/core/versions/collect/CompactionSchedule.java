package tidemark.core.versions.collect;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses the tables to copy into smaller files. A file keeps the size that it reached while its
 * table was busiest, so a copy whose load moves from table to table would grow until all had had
 * their turn, and every scan with it.
 *
 * <p>A file is taken to fit the most rows that it has held. It is due once it has held at most half
 * as many for a while, so a table that stays busy is left alone. The workers wait while one is
 * copied, so that has a bound on its rows, and all copying gets a small share of the time.
 */
public final class CompactionSchedule {
  /** A table is judged by the most rows that it has held in the last one or two such periods. */
  static final Duration PERIOD = Duration.ofSeconds(20);

  static final Duration PAUSE = Duration.ofSeconds(10);

  /** So much is copied and indexed in about a tenth of a second. */
  static final long FEW_ROWS = 50_000;

  private static final long FEW_BYTES = 16 << 20;

  /** A burden that does not get down to few rows may have this many times more. */
  private static final int MORE_FOR_A_BURDEN = 10;

  private static final long LEAST_WASTE_BYTES = 1 << 20;

  /** So large a file need not have stayed sparse for a while. */
  private static final long AT_ONCE_FROM_BYTES = 64 << 20;

  /** A compaction of an empty table takes as long as copying so many rows. */
  private static final long FIXED_COST_ROWS = 5000;

  /** Compacting takes one part in so many of the time, and saves up no more than the other. */
  static final int TIME_SHARE = 25;

  private static final long MOST_CREDIT_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A table of current rows, or an undo table.
   *
   * @param rows live and dead
   * @param room how many rows its file has room for at least. It stands in for the counts that were
   *     missed while the file grew.
   * @param isBurden whether it is so large that scans spend most of their time on it.
   */
  public record Storage(long oid, long bytes, long rows, long room, boolean isBurden) {}

  /** A table to compact, unless it turns out to hold more than {@code mostRows}. */
  public record Choice(long oid, long mostRows, boolean isBurden) {}

  private static final class History {
    Storage now;
    long peak;
    long inThisPeriod;

    /** Until a table has been watched for a whole period, it counts as full. */
    long inLastPeriod = Long.MAX_VALUE;

    long periodBeganNanos;
    long notBeforeNanos;
    int failures;

    History(Storage first, long nowNanos) {
      now = first;
      periodBeganNanos = nowNanos;
      notBeforeNanos = nowNanos;
    }

    long recent() {
      return Math.min(peak, Math.max(inThisPeriod, inLastPeriod));
    }

    double bytesOf(long rows) {
      return (double) now.bytes() * rows / Math.max(1, peak);
    }

    boolean isSparse(long rows) {
      return 2 * rows <= peak && now.bytes() - bytesOf(rows) >= LEAST_WASTE_BYTES;
    }

    long mostRows() {
      long few = (long) Math.min(FEW_ROWS, FEW_BYTES / bytesOf(1));
      return now.isBurden()
          ? Math.min(peak / 4, isSparse(recent()) ? MORE_FOR_A_BURDEN * few : few)
          : Math.min(peak / 2, few);
    }

    boolean isDue() {
      return isSparse(now.bytes() >= AT_ONCE_FROM_BYTES ? now.rows() : recent())
          && (now.isBurden() || now.rows() <= mostRows());
    }

    double gainForCost() {
      return (now.bytes() - bytesOf(now.rows())) / (FIXED_COST_ROWS + now.rows());
    }
  }

  private Map<Long, History> tables = new HashMap<>();
  private long creditNanos;
  private long observedNanos;

  /** Call once in each pass, with all tables that may be compacted. */
  public void observe(List<Storage> all, long nowNanos) {
    long earned = tables.isEmpty() ? 0 : (nowNanos - observedNanos) / TIME_SHARE;
    creditNanos = Math.min(MOST_CREDIT_NANOS, creditNanos + earned);
    observedNanos = nowNanos;
    Map<Long, History> earlier = tables;
    tables = new HashMap<>();
    for (Storage storage : all) {
      History table = earlier.get(storage.oid());
      if (table == null || storage.bytes() < table.now.bytes() / 2) {
        table = new History(storage, nowNanos);
        table.peak = storage.room();
      } else if (storage.bytes() > table.now.bytes()) {
        table.peak = Math.max(table.peak, storage.room());
      }
      if (nowNanos - table.periodBeganNanos >= PERIOD.toNanos()) {
        table.inLastPeriod = table.inThisPeriod;
        table.inThisPeriod = 0;
        table.periodBeganNanos = nowNanos;
      }
      table.now = storage;
      table.peak = Math.max(table.peak, storage.rows());
      table.inThisPeriod = Math.max(table.inThisPeriod, storage.rows());
      tables.put(storage.oid(), table);
    }
  }

  /** The next table to try in this pass. It is not chosen again for some seconds. */
  public Optional<Choice> next() {
    Optional<History> best =
        tables.values().stream()
            .filter(each -> creditNanos > 0 && observedNanos - each.notBeforeNanos >= 0)
            .filter(History::isDue)
            .max(Comparator.comparingDouble(History::gainForCost));
    best.ifPresent(table -> table.notBeforeNanos = observedNanos + PAUSE.toNanos());
    return best.map(table -> new Choice(table.now.oid(), table.mostRows(), table.now.isBurden()));
  }

  /**
   * Reports the time that a try took. A burden's long one holds the others off for 10 s at most.
   */
  public void spent(long nanos) {
    creditNanos = Math.max(-PAUSE.toNanos() / TIME_SHARE, creditNanos - nanos);
  }

  /** Forgets the table's peak, so that one which has not shrunk is not copied again. */
  public void compacted(Choice choice) {
    History fresh = new History(tables.get(choice.oid()).now, observedNanos);
    fresh.notBeforeNanos += PAUSE.toNanos();
    tables.put(choice.oid(), fresh);
  }

  /** The try held others up for nothing, which must become rare, whatever the reason. */
  public void failed(Choice choice) {
    History table = tables.get(choice.oid());
    table.failures = Math.min(10, table.failures + 1);
    table.notBeforeNanos = observedNanos + (PAUSE.toNanos() << table.failures);
  }
}
