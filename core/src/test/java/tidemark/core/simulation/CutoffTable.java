package tidemark.core.simulation;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.versions.cutoff.Cutoff;
import tidemark.core.versions.cutoff.CutoffPolicy;
import tidemark.core.versions.cutoff.KeptLsns;
import tidemark.core.versions.cutoff.Naming;

/** A copy's cut-offs, as {@code CutoffTable} and {@code CutoffKeeper}. */
final class CutoffTable {
  private final Disk disk;
  private final Map<String, Cutoff> rows;

  CutoffTable(Disk disk) {
    this.disk = disk;
    rows = disk.createTable();
  }

  List<Cutoff> all() {
    return List.copyOf(rows.values());
  }

  void apply(SchemaChange.Cutoff change, Lsn commit, Lsn floor) {
    Naming naming = Naming.of(all(), change, commit);
    naming.ended().forEach(old -> put(old.name(), old.lsn(), commit, old.isLost()));
    for (Cutoff old : naming.displaced()) {
      put(Cutoff.displacedName(old.name(), old.lsn()), old.lsn(), Lsn.MAX, false);
    }
    naming.name().ifPresent(name -> put(name, commit, Lsn.MAX, !commit.covers(floor)));
  }

  /** Begins a pass of the collector. */
  KeptLsns admit(Lsn horizon, boolean haveExpired) {
    List<Cutoff> stored =
        all().stream()
            .map(
                it ->
                    new Cutoff(it.name(), it.lsn(), it.ended(), false, haveExpired, it.isLost(), 0))
            .toList();
    CutoffPolicy.Decision decision = new CutoffPolicy(0).decide(stored, Optional.empty(), horizon);
    decision.forgotten().forEach(each -> disk.remove(rows, each.name() + " " + each.lsn()));
    decision.lost().keySet().forEach(each -> put(each.name(), each.lsn(), each.ended(), true));
    return KeptLsns.of(all());
  }

  private void put(String name, Lsn lsn, Lsn ended, boolean isLost) {
    disk.put(rows, name + " " + lsn, new Cutoff(name, lsn, ended, false, false, isLost, 0));
  }
}
