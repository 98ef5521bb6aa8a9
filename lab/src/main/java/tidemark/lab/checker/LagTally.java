package tidemark.lab.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Matches commits with the first read that covered them. Times are passed in, in microseconds. */
final class LagTally {
  private static final long SECOND = 1_000_000;

  /** At one a millisecond, enough for a commit that is reported minutes late. */
  private static final int READS_KEPT = 200_000;

  private record Commit(long lsn, long scheduled) {}

  private final long origin;
  private final PriorityQueue<Commit> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Commit::lsn));
  private final NavigableMap<Long, Long> firstSeenAt = new TreeMap<>();
  private final Histogram all = new Histogram(3);
  private final NavigableMap<Integer, Histogram> bySecond = new TreeMap<>();

  /**
   * For each read that ended a wait of over a second: the time at which the longest such wait
   * reached one second.
   */
  private final NavigableMap<Long, Long> lateSince = new TreeMap<>();

  LagTally(long origin) {
    this.origin = origin;
  }

  synchronized void committed(long lsn, long scheduled) {
    Map.Entry<Long, Long> sighting = firstSeenAt.ceilingEntry(lsn);
    if (sighting == null) {
      waiting.add(new Commit(lsn, scheduled));
    } else {
      record(scheduled, sighting.getValue());
    }
  }

  synchronized void seen(long lsn, long now) {
    if (!firstSeenAt.isEmpty() && lsn <= firstSeenAt.lastKey()) {
      return;
    }
    firstSeenAt.put(lsn, now);
    if (firstSeenAt.size() > READS_KEPT) {
      firstSeenAt.pollFirstEntry();
    }
    while (!waiting.isEmpty() && waiting.peek().lsn() <= lsn) {
      record(waiting.poll().scheduled(), now);
    }
  }

  /** How long the next transaction in the WAL has been waiting. */
  synchronized long current(long now) {
    return waiting.isEmpty() ? 0 : Math.max(0, now - waiting.peek().scheduled());
  }

  synchronized boolean allSeen() {
    return waiting.isEmpty();
  }

  /**
   * @param uncommitted transactions that were offered and that the source never committed
   */
  synchronized LagReport report(long now, long uncommitted) {
    Histogram total = all.copy();
    NavigableMap<Integer, Histogram> seconds = new TreeMap<>();
    bySecond.forEach((second, lags) -> seconds.put(second, lags.copy()));
    long oldest = now;
    for (Commit commit : waiting) {
      oldest = Math.min(oldest, commit.scheduled());
      second(seconds, commit.scheduled()).recordValue(Math.max(0, now - commit.scheduled()));
    }
    long neverSeen = waiting.size() + uncommitted;
    if (neverSeen > 0) {
      total.recordValueWithCount(Math.max(now - oldest, total.getMaxValue()), neverSeen);
    }
    List<LagReport.Second> timeline = new ArrayList<>();
    seconds.forEach(
        (second, lags) ->
            timeline.add(
                new LagReport.Second(
                    second, lags.getTotalCount(), ms(lags, 50), ms(lags, 99), ms(lags, 100))));
    return new LagReport(
        total.getTotalCount(),
        neverSeen,
        ms(total, 50),
        ms(total, 99),
        ms(total, 99.9),
        ms(total, 100),
        timeLate(now, oldest) / 1e6,
        timeline);
  }

  /** Of the transactions that were scheduled in the whole seconds between two times. */
  synchronized double p99Ms(long from, long to) {
    Histogram lags = new Histogram(2);
    bySecond.forEach(
        (second, each) -> {
          long start = origin + second * SECOND;
          if (start >= from && start + SECOND <= to) {
            lags.add(each);
          }
        });
    return ms(lags, 99);
  }

  private void record(long scheduled, long seenAt) {
    long lag = Math.max(0, seenAt - scheduled);
    all.recordValue(lag);
    second(bySecond, scheduled).recordValue(lag);
    if (lag > SECOND) {
      lateSince.merge(seenAt, scheduled + SECOND, Math::min);
    }
  }

  /** The total length of all periods in which a transaction was late, counting overlaps once. */
  private long timeLate(long now, long oldestWaiting) {
    long countedFrom = Math.min(now, oldestWaiting + SECOND);
    long total = now - countedFrom;
    for (Map.Entry<Long, Long> spell : lateSince.descendingMap().entrySet()) {
      total += Math.max(0, Math.min(spell.getKey(), countedFrom) - spell.getValue());
      countedFrom = Math.min(countedFrom, spell.getValue());
    }
    return total;
  }

  private Histogram second(Map<Integer, Histogram> seconds, long scheduled) {
    int second = (int) (Math.max(0, scheduled - origin) / SECOND);
    return seconds.computeIfAbsent(second, unused -> new Histogram(2));
  }

  private static double ms(Histogram lags, double percentile) {
    return lags.getValueAtPercentile(percentile) / 1e3;
  }
}
