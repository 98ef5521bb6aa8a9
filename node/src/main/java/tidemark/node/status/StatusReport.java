package tidemark.node.status;

import java.util.List;
import tidemark.core.gate.CommitAges;

/**
 * What the gate answers: the status now, its last minutes for the page's charts, and how old
 * commits have been at each stage.
 */
public record StatusReport(Status status, List<Sample> history, List<CommitAges.Stage> ages) {
  /**
   * One second of history. Rates are in bytes of the source's WAL per second.
   *
   * @param at in seconds since 1970
   * @param written the rate at which the source wrote WAL
   * @param replicated the rate at which the consistent LSN advanced
   */
  public record Sample(long at, long lagMs, long written, long replicated, long queuedBytes) {}

  public static StatusReport of(Status status) {
    return new StatusReport(status, List.of(), List.of());
  }
}
