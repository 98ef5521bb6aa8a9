package tidemark.node.source;

import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;

/**
 * What is known of the log that has been read, to tell it from another with the same LSNs.
 *
 * @param incarnation who sent the last of it; not known when the queues are new
 * @param landmark a commit that was in it, the later the better
 * @param queued the highest mark of any queue. Its time is that of the latest commit below it.
 * @param furthest nothing above this has reached a queue or a copy
 */
public record Trail(
    Optional<Source.Incarnation> incarnation, Landmark landmark, Moment queued, Lsn furthest) {

  /**
   * A commit to be found again.
   *
   * @param after where a stream can start that is to hold it
   * @param commit its LSN, and its time or that of a later one
   */
  public record Landmark(Lsn after, Moment commit) {}
}
