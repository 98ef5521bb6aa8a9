package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.Router;

/** The source's log, and the truth: every row's values after every commit. */
final class History {
  private final TimedLsn start;
  private final Router router;
  private final List<LogRecord> log = new ArrayList<>();
  private final NavigableMap<Long, Map<RowId, Values>> states = new TreeMap<>();
  private final NavigableMap<Long, Long> commitStarts = new TreeMap<>();
  private final List<NavigableSet<Long>> parts = new ArrayList<>();
  private int largestRowBytes;

  History(Scenario scenario, TimedLsn start, Map<RowId, Values> copied) {
    this.start = start;
    router = new Router(scenario.subject().catalog(), scenario.subject().plan());
    copied.forEach((row, values) -> noteSize(row.with(values).sizeBytes()));
    states.put(start.lsn().bits(), Map.copyOf(copied));
    for (int channel = 0; channel < scenario.channels(); channel++) {
      parts.add(new TreeSet<>());
    }
  }

  void append(LogRecord record) {
    log.add(record);
    if (record.body() instanceof LogRecord.Write write) {
      noteSize(write.content().body().length);
    }
  }

  private void noteSize(int bytes) {
    largestRowBytes = Math.max(largestRowBytes, bytes);
  }

  /** The last record was a commit, which wrote these rows and left this state. */
  void committed(Set<RowId> written, Map<RowId, Values> state) {
    states.put(end(), Map.copyOf(state));
    commitStarts.put(end(), log.get(log.size() - 1).start());
    for (RowId row : written) {
      parts.get(router.route(row.table()).orElseThrow().channel(row.keyOnly())).add(end());
    }
  }

  TimedLsn start() {
    return start;
  }

  long end() {
    return log.isEmpty() ? start.lsn().bits() : log.get(log.size() - 1).end();
  }

  List<LogRecord> log() {
    return log;
  }

  int largestRowBytes() {
    return largestRowBytes;
  }

  Map<RowId, Values> stateAt(Lsn lsn) {
    return states.floorEntry(lsn.bits()).getValue();
  }

  /** The highest LSN up to which a channel that has its parts through {@code mark} lacks none. */
  long completeThrough(int channel, Lsn mark) {
    Long missing = parts.get(channel).higher(mark.bits());
    return missing == null ? end() : missing - 1;
  }

  boolean isInsideCommitRecord(Lsn lsn) {
    Map.Entry<Long, Long> next = commitStarts.higherEntry(lsn.bits());
    return next != null && next.getValue() < lsn.bits();
  }
}
