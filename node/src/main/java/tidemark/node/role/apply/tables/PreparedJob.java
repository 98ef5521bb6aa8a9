package tidemark.node.role.apply.tables;

import tidemark.core.log.TimedLsn;
import tidemark.core.tables.Job;
import tidemark.node.Heap;

/**
 * A job that is ready to be written.
 *
 * @param grant under which its target was chosen
 * @param reached see {@link BatchPlanner#reached}
 * @param hasBacklog whether so much is waiting that the next job should be prepared at once
 */
record PreparedJob(EncodedJob encoded, Grant grant, TimedLsn reached, boolean hasBacklog) {
  /** A job of narrow rows can have several times this, and three of those would fill the heap. */
  private static final long LIGHT_EFFORT = Heap.FOR_BUFFERS / 2560;

  PreparedJob with(EncodedJob other) {
    return new PreparedJob(other, grant, reached, hasBacklog);
  }

  /** After a schema change the planner needs the new schema first. */
  boolean mayBeFollowedAhead() {
    return hasBacklog && job().barriers().isEmpty();
  }

  /**
   * Whether it may wait while the job after it is prepared. It must stage nothing and take over no
   * leader, or that job's plan could need it.
   */
  boolean isLight() {
    return job().stream().isEmpty()
        && job().shares().stream().allMatch(share -> share.changes().steps().isEmpty())
        && job().shares().stream().mapToLong(share -> share.changes().effort()).sum()
            <= LIGHT_EFFORT;
  }

  Job job() {
    return encoded.job();
  }
}
