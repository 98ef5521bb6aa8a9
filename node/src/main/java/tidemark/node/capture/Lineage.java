package tidemark.node.capture;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;
import tidemark.core.source.Event;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.Leadership;
import tidemark.node.config.Config;
import tidemark.node.config.Copy;
import tidemark.node.postgres.Database;
import tidemark.node.replica.Extent;
import tidemark.node.setup.Admission;
import tidemark.node.setup.Setup;
import tidemark.node.source.Landmarks;
import tidemark.node.source.Source;
import tidemark.node.source.Trail;
import tidemark.node.task.Scope;
import tidemark.node.task.Signal;
import tidemark.node.task.Task;

/**
 * Remembers whose log the queues hold. An LSN alone does not say: after a failover or a restore,
 * the source has other transactions at LSNs that we have passed. So no other incarnation of the
 * source is read until it has shown that its log continues ours, and ZooKeeper has noted it.
 */
final class Lineage {
  private static final long NOTE_NANOS = Duration.ofSeconds(5).toNanos();

  private record Refusal(Source.Incarnation incarnation, ProblemException reason) {}

  private final Config config;
  private final Setup setup;
  private final Leadership leadership;
  private final Moment queued;
  private final Landmarks landmarks;
  private final Signal urgent = new Signal();
  private volatile Lsn doubtful;
  private Optional<Admission> noted;

  /** Asking again would have the source decode the same log, for the same answer. */
  private volatile Optional<Refusal> refusal = Optional.empty();

  /** {@code queued} is the highest mark of any queue. */
  Lineage(Config config, Setup setup, Coordinator coordinator, Leadership leadership, Moment queued)
      throws Exception {
    this.config = config;
    this.setup = setup;
    this.leadership = leadership;
    this.queued = queued;
    noted = Admission.read(coordinator);
    doubtful = noted.map(Admission::doubtful).orElse(Lsn.ZERO);
    Trail.Landmark none = new Trail.Landmark(setup.start(), Moment.ZERO);
    landmarks = new Landmarks(noted.map(Admission::landmark).orElse(none));
  }

  /** Returns if this log may be read. */
  synchronized void admit(Scope scope, Source.Log log) throws Exception {
    Source.Incarnation now = log.incarnation();
    if (noted.map(Admission::incarnation).equals(Optional.of(now))) {
      return;
    } else if (refusal.isPresent() && refusal.get().incarnation().equals(now)) {
      throw refusal.get().reason();
    }
    try {
      log.checkContinues(trail(scope));
    } catch (ProblemException e) {
      refusal = Optional.of(new Refusal(now, e));
      throw e;
    }
    note(now);
  }

  void see(Event event) {
    if (!landmarks.see(event) && event instanceof Event.Commit commit) {
      // The copies are about to take it for their last commit, which it must not be taken for.
      doubtful = doubtful.max(commit.commit().lsn());
      urgent.raise();
    }
  }

  /** For the day when the copies, which know a later commit, are behind or away. */
  void keepNoting() throws Exception {
    while (true) {
      urgent.await(NOTE_NANOS);
      synchronized (this) {
        if (noted.isPresent()) {
          note(noted.get().incarnation());
        }
      }
    }
  }

  private void note(Source.Incarnation incarnation) throws Exception {
    Lsn upTo = doubtful; // Read first, so that the landmark is no older than it should be.
    Admission next = new Admission(incarnation, landmarks.latest(), upTo);
    if (!noted.equals(Optional.of(next))) {
      next.write(leadership);
      noted = Optional.of(next);
    }
  }

  /** The copies count too: they are ahead of queues that have been rebuilt. */
  private Trail trail(Scope parent) throws Exception {
    Queue<Extent> extents = new ConcurrentLinkedQueue<>();
    try (Scope scope = parent.own(new Scope())) {
      List<Task> questions =
          config.copies().stream()
              .<Task>map(copy -> () -> extent(scope, copy).ifPresent(extents::add))
              .toList();
      scope.runAll("extent", questions.size(), questions);
    }
    Trail.Landmark landmark = landmarks.latest();
    Lsn furthest = queued.lsn();
    for (Extent extent : extents) {
      furthest = furthest.max(extent.furthest());
      if (!doubtful.max(landmark.commit().lsn()).covers(extent.lastCommit().lsn())) {
        landmark = new Trail.Landmark(landmark.after(), extent.lastCommit());
      }
    }
    return new Trail(noted.map(Admission::incarnation), landmark, queued, furthest);
  }

  private Optional<Extent> extent(Scope scope, Copy copy) {
    try {
      return Extent.read(new Database("replica", copy.uri()).open(scope, "check"), setup.id());
    } catch (SQLException e) {
      return Optional.empty(); // The queues can fill while a copy is away.
    }
  }
}
