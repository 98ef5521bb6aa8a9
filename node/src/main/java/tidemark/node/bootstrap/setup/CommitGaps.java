package tidemark.node.bootstrap.setup;

import java.util.List;
import tidemark.core.log.TimedLsn;

/**
 * Times in which the source's history has no commit, as format 5 recorded them. None is added any
 * more. They still protect a copy that went away before there were receipts.
 */
record CommitGaps(List<Gap> list) {
  /** In these queues, {@code next} followed a commit with the time {@code since}. */
  record Gap(long queues, long since, TimedLsn next) {}

  /** Whether a commit that came through these queues is not of the present history. */
  boolean exclude(long queues, TimedLsn commit) {
    return list.stream()
        .anyMatch(
            gap ->
                gap.queues() == queues
                    && gap.since() < commit.micros()
                    && commit.micros() < gap.next().micros());
  }
}
