package tidemark.core.controller;

import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.TimedLsn;

/**
 * How far one assignment may be applied.
 *
 * @param limit the bound of in-step mode
 * @param base the LSN from which that bound counts
 * @param ends the end of each of its channels' queues
 * @param passesClosedTables on real tables: whether a site that waits for closed tables may publish
 *     an LSN up to this gate at which one is closed, since the queues are full
 */
public record AssignmentLimit(
    Assignment assignment,
    TimedLsn gate,
    TimedLsn limit,
    Lsn base,
    List<QueueEnd> ends,
    boolean passesClosedTables) {
  public AssignmentLimit(
      Assignment assignment, TimedLsn gate, TimedLsn limit, Lsn base, List<QueueEnd> ends) {
    this(assignment, gate, limit, base, ends, false);
  }

  public AssignmentLimit cappedAt(TimedLsn ceiling) {
    return new AssignmentLimit(
        assignment, gate, limit.floor(ceiling), base, ends, passesClosedTables);
  }
}
