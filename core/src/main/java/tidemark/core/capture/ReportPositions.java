package tidemark.core.capture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.ddl.DdlReport;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.Lsn;
import tidemark.core.source.AlteredObject;
import tidemark.core.source.WalEvent;

/**
 * Where each open transaction last reported each object. A report has the object's whole state, so
 * it accounts for all that its transaction did to the object before.
 */
final class ReportPositions {
  private record Position(int id, int savepoint, Lsn at) {}

  /**
   * An id that no object has, under which every report is kept. Checks travel with the definitions,
   * which a command reports also for tables that it has not named.
   */
  private static final int ANY_REPORT = 1;

  private final Map<Integer, Deque<Position>> byTransaction = new HashMap<>();

  void add(WalEvent.LogicalMessage carrier, SourceMessage message) {
    List<Integer> ids = new ArrayList<>(List.of(ANY_REPORT));
    DdlReport.allIn(message).forEach(report -> ids.add(report.id()));
    if (message instanceof SchemaChange.Ddl ddl) {
      ids.addAll(ddl.droppedTypes());
    }
    Deque<Position> positions =
        byTransaction.computeIfAbsent(carrier.context().xid(), unused -> new ArrayDeque<>());
    ids.forEach(id -> positions.add(new Position(id, carrier.savepoint(), carrier.at())));
  }

  void abort(WalEvent.Context undone) {
    Deque<Position> positions = byTransaction.remove(undone.xid());
    if (positions != null && undone.savepoint() != 0) {
      while (!positions.isEmpty() && positions.getLast().savepoint() >= undone.savepoint()) {
        positions.removeLast();
      }
      byTransaction.put(undone.xid(), positions);
    }
  }

  /** Returns the commit with only those {@link AlteredObject}s that it has not reported. */
  WalEvent.Commit commit(WalEvent.Commit commit) {
    if (byTransaction.isEmpty() || !byTransaction.containsKey(commit.xid())) {
      return commit;
    }
    Map<Integer, Lsn> last = new HashMap<>();
    byTransaction.remove(commit.xid()).forEach(position -> last.put(position.id(), position.at()));
    return new WalEvent.Commit(
        commit.xid(),
        commit.commit(),
        commit.catalogWrites(),
        commit.altered().stream()
            .filter(object -> !last.getOrDefault(reportedAs(object), Lsn.ZERO).covers(object.at()))
            .toList(),
        commit.ownMicros());
  }

  private static int reportedAs(AlteredObject object) {
    return object.kind() == AlteredObject.Kind.CHECKS ? ANY_REPORT : object.id();
  }
}
