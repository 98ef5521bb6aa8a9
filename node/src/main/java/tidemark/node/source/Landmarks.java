package tidemark.node.source;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;
import tidemark.core.source.Event;

/**
 * Gives each commit a time by which a mark can later prove which commits lie below it.
 *
 * <p>That time is the commit's own, or a microsecond after the last if the clock has not moved on.
 * So it changes with every commit, and comes out the same whenever the same log is read. Only
 * commits with a change count: one without is sent only if the source happened to stream it early.
 */
public final class Landmarks {
  /** For each open transaction with a change, the oldest savepoint that has one. */
  private final Map<Integer, Integer> changed = new HashMap<>();

  private Event.Context lastChange = new Event.Context(0, -1);
  private Moment counted;
  private Lsn after;
  private volatile Optional<Trail.Landmark> latest = Optional.empty();
  private volatile Optional<Trail.Landmark> latestPunctual = Optional.empty();

  /** Commits up to {@code start} are repeats, and are not counted. */
  public Landmarks(Moment start) {
    counted = start;
    after = start.lsn();
  }

  /**
   * Returns the event as capture is to see it. For one thread only. It must not be a notice that
   * the stream does not admit: such a one names no savepoint, so its rollback would go unseen.
   */
  public Event see(Event event) {
    if (event instanceof Event.Content content) {
      Event.Context context =
          content instanceof Event.Notice notice ? notice.origin() : content.context();
      if (!context.equals(lastChange) && !(content instanceof Event.Relation)) {
        lastChange = context;
        changed.merge(context.xid(), context.savepoint(), Math::min);
      }
    } else if (event instanceof Event.Abort abort) {
      lastChange = new Event.Context(0, -1);
      changed.computeIfPresent(
          abort.context().xid(),
          (xid, oldest) -> oldest < abort.context().savepoint() ? oldest : null);
    } else if (event instanceof Event.Commit commit) {
      lastChange = new Event.Context(0, -1);
      return count(commit, changed.remove(commit.xid()) != null);
    }
    return event;
  }

  private Event count(Event.Commit event, boolean counts) {
    Moment commit = event.commit();
    if (after.covers(commit.lsn())) {
      return event;
    }
    boolean punctual = counts && commit.micros() > counted.micros();
    if (counts) {
      counted = punctual ? commit : new Moment(commit.lsn(), counted.micros() + 1);
      latest = Optional.of(new Trail.Landmark(after, counted, commit.micros()));
      latestPunctual = punctual ? latest : latestPunctual;
    }
    after = commit.lsn();
    return punctual ? event : new Event.Commit(event.xid(), new Moment(after, counted.micros()));
  }

  /** Whether a new stream would have to send no change a second time. */
  public boolean isBetweenTransactions() {
    return changed.isEmpty();
  }

  public Optional<Trail.Landmark> latest() {
    return latest;
  }

  /**
   * The last commit that kept its own time. The times of all later ones can be worked out from it
   * alone.
   */
  public Optional<Trail.Landmark> latestPunctual() {
    return latestPunctual;
  }
}
