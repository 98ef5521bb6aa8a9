package tidemark.node.source;

import tidemark.core.log.Lsn;
import tidemark.core.source.Event;

/**
 * Picks from a stream the commits that any later stream of the same log will hold too: those with a
 * change that counts. One without is sent only if the source happened to stream it early.
 */
public final class Landmarks {
  private Lsn after;
  private boolean changed;
  private int xid;
  private volatile Trail.Landmark latest;

  public Landmarks(Trail.Landmark earlier) {
    latest = earlier;
    after = earlier.after();
  }

  /** Returns whether the event is such a commit. For one thread only. */
  public boolean see(Event event) {
    boolean found = false;
    if (event instanceof Event.Commit commit) {
      found = changed && xid == commit.xid();
      // A stream that starts again repeats commits.
      if (found && !latest.commit().covers(commit.commit())) {
        latest = new Trail.Landmark(after, commit.commit());
      }
      after = commit.commit().lsn();
    }
    changed = false;
    if (event instanceof Event.Content content && !(content instanceof Event.Relation)) {
      changed = true;
      xid = content.scope().xid();
    }
    return found;
  }

  public Trail.Landmark latest() {
    return latest;
  }
}
