package tidemark.core.apply;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.schema.Catalog;

/**
 * Schema changes that one connection is making, and has not committed. Meanwhile others write the
 * rows that follow the barriers, and hold back those of the tables that are being changed. They
 * write these and commit after the changes, or else roll back. So the copy stores what it would if
 * they had waited.
 */
public final class PendingChange {
  private enum State {
    OPEN,
    COMMITTED,
    ABANDONED
  }

  private final Set<Long> barriers;
  private final Set<Integer> changedTables;
  private final Catalog catalog;
  private State state = State.OPEN;

  public PendingChange(
      List<StagedChanges.Barrier> run, Set<Integer> changedTables, Catalog catalog) {
    this.catalog = catalog;
    barriers = run.stream().map(StagedChanges.Barrier::name).collect(Collectors.toSet());
    this.changedTables = changedTables;
  }

  /** The catalog that the changes lead to. */
  public Catalog catalog() {
    return catalog;
  }

  public Set<Integer> changedTables() {
    return changedTables;
  }

  public synchronized boolean isOpen() {
    return state == State.OPEN;
  }

  /** Whether what was written past its barriers may commit. */
  public synchronized boolean hasCommitted() {
    return state == State.COMMITTED;
  }

  /** Only the first call counts. If it has committed, new batches must have its catalog by now. */
  public synchronized void end(boolean committed) {
    if (isOpen()) {
      state = committed ? State.COMMITTED : State.ABANDONED;
    }
  }

  boolean releases(long barrier) {
    return barriers.contains(barrier);
  }

  /** As it will be once the changes have committed. */
  StagedChanges.BarrierState stateOf(long barrier) {
    return releases(barrier)
        ? StagedChanges.BarrierState.OVER
        : StagedChanges.BarrierState.GATHERING;
  }
}
