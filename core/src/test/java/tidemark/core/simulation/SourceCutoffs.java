package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;

/** The cut-offs that the source's transactions have created and dropped. */
final class SourceCutoffs {
  private record Open(int xid, int subXid, SchemaChange.Cutoff change) {}

  private record Committed(Lsn lsn, SchemaChange.Cutoff change) {}

  private final List<Open> open = new ArrayList<>();
  private final List<Committed> committed = new ArrayList<>();

  void add(Session session, SchemaChange.Cutoff change) {
    open.add(new Open(session.xid(), session.subXid(), change));
  }

  void rollBack(Collection<Integer> subXids) {
    open.removeIf(each -> subXids.contains(each.subXid()));
  }

  void commit(int xid, Lsn lsn) {
    open.stream()
        .filter(each -> each.xid() == xid)
        .forEach(each -> committed.add(new Committed(lsn, each.change())));
    open.removeIf(each -> each.xid() == xid);
  }

  Map<String, Lsn> at(Lsn lsn) {
    Map<String, Lsn> named = new TreeMap<>();
    committed.stream()
        .filter(each -> lsn.covers(each.lsn()))
        .forEach(
            each ->
                named.compute(
                    each.change().name(),
                    (name, old) -> each.change().drops() ? null : each.lsn()));
    return named;
  }
}
