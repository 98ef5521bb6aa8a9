package tidemark.core.apply;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidemark.core.log.Change;
import tidemark.core.log.CorruptException;
import tidemark.core.log.Fragment;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;

/** What one transaction on the replica writes. Several channels' workers may share one. */
public final class Batch {
  private final Map<Integer, Table> catalog;

  /** Sorted, so that all transactions take their table locks in one order. */
  private final Map<Integer, TableBatch> tables = new TreeMap<>();

  private final List<Stage.Step> steps = new ArrayList<>();
  private final List<Fragment> fragments = new ArrayList<>();
  private Lsn newestCommit = Lsn.ZERO;

  /** {@code catalog} has every table by its id. */
  public Batch(Map<Integer, Table> catalog) {
    this.catalog = catalog;
  }

  /** Returns how many bytes the batch grew by beyond the change's own. */
  long add(Change change, Lsn commit) {
    if (change.kind() == Change.Kind.FRAGMENT) {
      newestCommit = newestCommit.max(commit);
      fragments.add(Fragment.of(change));
      return 0;
    }
    Table table = catalog.get(change.table());
    if (table == null || table.columns().size() != change.row().columns()) {
      throw new CorruptException("a change", "It fits no table with OID " + change.table() + ".");
    }
    newestCommit = newestCommit.max(commit);
    if (change.kind() == Change.Kind.HAND_OVER) {
      add(new Stage.HandOver(table, change.row(), change.handover(), commit));
      return 0;
    }
    return tables.computeIfAbsent(table.id(), id -> TableBatch.of(table)).add(change, commit)
        + change.row().largeBytes();
  }

  void add(Stage.Step step) {
    steps.add(step);
  }

  /** To be stored before the writes, and kept until {@link #newestCommit} is published. */
  public List<Fragment> fragments() {
    return fragments;
  }

  public List<Writes> writes() {
    return tables.values().stream().map(TableBatch::writes).toList();
  }

  public List<Stage.Step> steps() {
    return steps;
  }

  public Lsn newestCommit() {
    return newestCommit;
  }
}
