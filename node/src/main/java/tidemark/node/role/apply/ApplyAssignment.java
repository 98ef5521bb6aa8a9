package tidemark.node.role.apply;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ObjIntConsumer;
import tidemark.core.ProblemException;
import tidemark.core.apply.FrameCache;
import tidemark.core.capture.Admissions;
import tidemark.core.controller.Assignment;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.versions.schedule.Scheduler;
import tidemark.node.Heap;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Layout;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.KeptSiteCheck;
import tidemark.node.bootstrap.setup.ReceiptCheck;
import tidemark.node.bootstrap.setup.StoredAdmissions;
import tidemark.node.io.queue.QueueReader;
import tidemark.node.io.replica.Replica;
import tidemark.node.role.apply.tables.BatchLoop;
import tidemark.node.role.apply.tables.Destination;
import tidemark.node.role.apply.tables.FrameSource;
import tidemark.node.role.apply.versions.ChannelWorkers;
import tidemark.node.role.apply.write.ApplyResources;
import tidemark.node.role.apply.write.ReplicaBackends;

/**
 * Applies the channels of one assignment from the gate. If one connection is lost, all are
 * reopened.
 */
final class ApplyAssignment implements AutoCloseable {
  private static final long WATCH_MILLIS = 200;
  private static final long PUSHED_BYTES = Heap.FOR_BUFFERS / 12;

  /**
   * What applies the channels in the site's layout: it takes limits, and reports under an epoch.
   */
  private record Running(
      ObjIntConsumer<AssignmentLimit> limits, LongFunction<AssignmentProgress> reports) {}

  private final ApplyResources resources;
  private final Scope scope = new Scope();
  private volatile Optional<Running> running = Optional.empty();
  private volatile AssignmentLimit latest;

  /** The term of the gate that has sent {@link #latest}. */
  private int gateTerm;

  /**
   * The configuration when the connections were opened. A change of other sites leaves them open.
   */
  private volatile Config begunWith;

  /**
   * Caps the gate's in-step limit until the gate is known to have noticed the server as it is now.
   * The server may have come back with an old disk, and the gate's limit would then still count
   * from a consistent LSN that it has lost.
   */
  private TimedLsn ceiling = TimedLsn.MAX;

  ApplyAssignment(Scope parent, ApplyResources resources, AssignmentLimit first, int gateTerm) {
    this.resources = resources;
    this.gateTerm = gateTerm;
    latest = first;
    begunWith = resources.config();
    scope.spawn(
        "apply assignment",
        () -> {
          while (!parent.hasEnded()) {
            try {
              new Retry("applying to " + first.assignment().copy()).run(this::work);
            } catch (ConfigException e) {
              // What ends the node for its only site need not, once there is another.
              if (begunWith.sites().equals(resources.config().sites())) {
                parent.fail(e);
              }
            }
          }
        });
  }

  /**
   * Whether the other assignment is the same work, ignoring its fencing token (epoch). The
   * connections keep the token that they began with. If another node has had the channels since,
   * they fail, and restart with the latest token.
   */
  boolean works(Assignment other) {
    Assignment placed = latest.assignment();
    return placed.copy().equals(other.copy())
        && placed.channels().equals(other.channels())
        && placed.connections() == other.connections();
  }

  synchronized void setApplyLimit(AssignmentLimit limit, int term) {
    latest = limit;
    gateTerm = term;
    running.ifPresent(it -> it.limits().accept(limit.cappedAt(ceiling), term));
  }

  Optional<AssignmentProgress> progressReport() {
    return running.map(it -> it.reports().apply(latest.assignment().epoch()));
  }

  private void work(Scope run) throws IOException, SQLException, InterruptedException {
    Assignment placement = latest.assignment();
    Function<Config, Optional<Site>> site = config -> config.siteOf(placement.copy());
    // The gate takes a reload up a moment before or after this node.
    resources.live().await(now -> now.topology().version() == 0 || site.apply(now).isPresent());
    begunWith = resources.live().inForceFor(run, site);
    Copy copy = begunWith.copy(placement.copy());
    Replica replica =
        new Replica(resources.config(), copy, resources.setup().id(), resources.setup().queues());
    ReplicaBackends backends = new ReplicaBackends(run, replica);
    backends.endZombies(placement.epoch());
    // Queues that were restored with the source may fit the cursors of some of its channels.
    Admissions admissions = resources.admissions().get();
    try {
      new KeptSiteCheck(resources.config(), admissions, resources.setup())
          .check(run, copy, backends.installation());
    } catch (ProblemException e) {
      StoredAdmissions.requireLatest(admissions, resources.ledgers().coordinator());
      throw e;
    }
    new ReceiptCheck(resources.config(), resources.setup())
        .awaitReturn(resources.admissions(), copy, backends.installation());
    if (copy.layout() == Layout.TABLES) {
      applyToTables(run, placement, replica, backends);
    } else {
      applyToVersions(run, placement, replica, backends);
    }
  }

  private long cacheBytes(Assignment placement) {
    return Scheduler.cacheBytes(
        placement.channels().size(), PUSHED_BYTES / begunWith.copies().size());
  }

  /** What the copy has published from the present queues, given its consistent LSN. */
  private Lsn publishedFromQueues(TimedLsn found) {
    return resources.setup().madeAt().covers(found.lsn()) ? Lsn.ZERO : found.lsn();
  }

  private void receivePushes(Scope run, List<FramePushLinks.Target> channels, Runnable pushed) {
    FramePushLinks pushes = new FramePushLinks(resources.setup().queues(), channels, pushed);
    resources
        .live()
        .keepRunning(run, now -> now.membersWith(NodeConfig.Role.CAPTURE), pushes::keep);
  }

  private void applyToTables(
      Scope run, Assignment placement, Replica replica, ReplicaBackends backends)
      throws IOException, SQLException, InterruptedException {
    List<FrameSource> sources =
        placement.channels().stream()
            .map(
                id ->
                    new FrameSource(
                        id,
                        new QueueReader(resources.ledgers(), id),
                        FrameCache.undecoded(cacheBytes(placement))))
            .toList();
    BatchLoop loop =
        new BatchLoop(
            run, new Destination(begunWith, replica, placement), sources, resources.progressed());
    synchronized (this) {
      running = Optional.of(new Running(loop::setLimit, loop::progressReport));
      setApplyLimit(latest, gateTerm);
    }
    receivePushes(
        run,
        sources.stream()
            .map(each -> new FramePushLinks.Target(each.channel(), each.cache(), each::isNearEnd))
            .toList(),
        loop::framesPushed);
    run.spawn("apply-leader", () -> loop.run(this::publishedFromQueues));
    loop.keepWatching(backends);
  }

  private void applyToVersions(
      Scope run, Assignment placement, Replica replica, ReplicaBackends backends)
      throws SQLException, InterruptedException {
    TimedLsn found = backends.consistent();
    ChannelWorkers workers =
        new ChannelWorkers(
            run,
            resources,
            placement,
            begunWith.copy(placement.copy()),
            cacheBytes(placement),
            publishedFromQueues(found));
    synchronized (this) {
      running =
          Optional.of(
              new Running((limit, term) -> workers.setApplyLimit(limit), workers::progressReport));
      setCeiling(resources.config().apply().skew().limit(found));
    }
    receivePushes(
        run,
        workers.channels().stream()
            .map(each -> new FramePushLinks.Target(each.id, each.frameCache, each::isNearEnd))
            .toList(),
        workers::framesPushed);
    workers.connect(replica, backends);
    keepWatching(backends, workers, found);
  }

  private synchronized void setCeiling(TimedLsn next) {
    ceiling = next;
    setApplyLimit(latest, gateTerm);
  }

  /**
   * Notices a restart of the server even while no connection has work, and watches slow batches.
   */
  private void keepWatching(ReplicaBackends backends, ChannelWorkers workers, TimedLsn found)
      throws SQLException, InterruptedException {
    MaxSkew skew = resources.config().apply().skew();
    for (boolean capped = !skew.equals(MaxSkew.UNLIMITED); ; ) {
      Thread.sleep(WATCH_MILLIS);
      backends.ping();
      if (capped) {
        TimedLsn next = skew.ceiling(latest.limit(), found, backends.consistent());
        capped = !next.equals(TimedLsn.MAX);
        setCeiling(next);
      }
      workers.watch(backends);
    }
  }

  @Override
  public void close() {
    scope.close();
  }
}
