package tidemark.node.role.gate.state;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import tidemark.core.capture.Capture;
import tidemark.core.controller.Assignment;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.gate.CopyPhase;
import tidemark.core.gate.CopyReport;
import tidemark.core.gate.RecoveryPolicy;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.CapturePartition;
import tidemark.core.routing.Shard;
import tidemark.node.base.config.Config;
import tidemark.node.base.task.Signal;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.Message;

/** What the gate's leader knows. Its links and its publishers share this state. */
public final class ControllerState {

  private final Setup setup;
  private final WatermarkTracker watermarks;
  private final List<SiteState> sites;
  private final Map<String, SiteState> siteOfCopy = new HashMap<>();
  private final Map<String, CopyState> copies = new LinkedHashMap<>();
  private final ChannelAssigner assigner;
  private final Map<Integer, Signal> captureNews = new ConcurrentHashMap<>();
  private final long roundNanos;

  public ControllerState(Setup setup, Config config) {
    this.setup = setup;
    watermarks = new WatermarkTracker(setup.channels(), setup.captures());
    sites =
        config.sites().stream()
            .map(site -> new SiteState(site, config.apply(), setup.channels(), setup.catalog()))
            .toList();
    for (SiteState site : sites) {
      for (CopyState copy : site.copies()) {
        copies.put(copy.copy().name(), copy);
        siteOfCopy.put(copy.copy().name(), site);
      }
    }
    assigner = new ChannelAssigner(config, sites);
    roundNanos = Math.max(1, config.reportInterval().toNanos());
  }

  public Setup setup() {
    return setup;
  }

  public WatermarkTracker watermarks() {
    return watermarks;
  }

  public List<SiteState> sites() {
    return sites;
  }

  public ChannelAssigner assigner() {
    return assigner;
  }

  /** The least time between two messages on a link: {@link Config#reportInterval}. */
  long roundNanos() {
    return roundNanos;
  }

  /** Returns the signal that says when this capture should hear {@link #durable} again. */
  Signal captureJoined(CapturePartition partition) {
    Signal fresh = new Signal();
    captureNews.put(partition.number(), fresh);
    return fresh;
  }

  void marks(Message.CaptureHello from, Message.Watermarks marks) throws IOException {
    if (marks.throttle().isEmpty() || watermarks.held().isPresent()) {
      for (SiteState site : sites) {
        TimedLsn gate = watermarks.gateOf(site.site());
        for (CopyState copy : site.copies()) {
          if (copy.phase() == CopyPhase.FOLLOWING && copy.consistent().covers(gate)) {
            copy.watchdog().recordProgress();
          }
        }
      }
    }

    if (marks.throttle().equals(Optional.of(Capture.Throttle.QUEUES_FULL))) {
      RecoveryPolicy policy = recoveryPolicy();
      policy.copies().stream()
          .filter(policy::shouldAbandonAtCap)
          .forEach(copy -> stateOf(copy).watchdog().abandon());
    }
    if (watermarks.take(from, marks)) {
      assigner.wakeAll();
    }
  }

  /**
   * The apply limits for a node. One that comes from another gate keeps its assignments until this
   * gate has assigned it.
   */
  Message clearances(ChannelAssigner.Seat seat) {
    if (!seat.isPlaced()) {
      return new Message.Wait();
    }
    return new Message.ApplyLimits(seat.placements().stream().map(this::clear).toList());
  }

  private AssignmentLimit clear(Assignment placed) {
    SiteState site = siteOfCopy.get(placed.copy());
    return watermarks.clear(placed, site.site(), site.limit(copies.get(placed.copy())));
  }

  /** Reports under any assignment other than the node's current ones are ignored. */
  void reaches(List<Assignment> placements, Message.ApplyProgress reaches) {
    for (AssignmentProgress reached : reaches.assignments()) {
      for (Assignment placed : placements) {
        if (placed.copy().equals(reached.copy())
            && placed.epoch() == reached.epoch()
            && placed.channels().size() == reached.resolved().size()) {
          copies.get(placed.copy()).reached(placed, reached);
        }
      }
    }
  }

  public void published(SiteState site, TimedLsn consistent) {
    if (site.published(consistent)) {
      assigner.wakeAll();
    }
  }

  /** A copy of the site has moved its consistent LSN, from which in-step mode counts. */
  public void copyAdvanced(SiteState site) {
    if (site.isInStep()) {
      assigner.wakeAll();
    }
  }

  public void cursorsChanged() {
    captureNews.values().forEach(Signal::raise);
  }

  /** What every copy that still depends on the queues has finished (rule 3). */
  Message.Durable durable(CapturePartition partition) {
    Long[] frames = new Long[partition.size()];
    long[] bytes = new long[partition.size()];
    Arrays.fill(frames, Long.MAX_VALUE);
    Arrays.fill(bytes, Long.MAX_VALUE);
    Lsn consistent = Lsn.MAX;
    for (CopyState copy : dependents()) {
      Optional<Checkpoint> known = copy.checkpoint();
      if (known.isEmpty()) {
        return Message.Durable.UNKNOWN;
      }
      consistent = consistent.min(copy.consistent().lsn());
      for (int i = 0; i < copy.channels().size(); i++) {
        int channel = copy.channels().get(i);
        if (partition.holds(channel)) {
          int index = partition.indexOf(channel);
          frames[index] = Math.min(frames[index], known.get().frames().get(i));
          bytes[index] = Math.min(bytes[index], known.get().bytes().get(i));
        }
      }
    }
    // A channel that no copy holds is kept as it is, until a rebuild chooses where to start.
    return Arrays.asList(frames).contains(Long.MAX_VALUE)
        ? Message.Durable.UNKNOWN
        : new Message.Durable(consistent, List.of(frames), Arrays.stream(bytes).sum());
  }

  /** What they have finished of all channels together. */
  public Message.Durable durable() {
    return durable(CapturePartition.whole(setup.channels()));
  }

  /** Decides on the copies as they are now. */
  public RecoveryPolicy recoveryPolicy() {
    return new RecoveryPolicy(sites.stream().flatMap(site -> site.reports().stream()).toList());
  }

  public CopyState stateOf(CopyReport copy) {
    return copies.get(copy.name());
  }

  /** Tells the shard's copies, at every site, the first frame in each of its channels' queues. */
  public void trimmedBelow(Shard shard, List<Long> firstFrames) {
    copies.values().stream()
        .filter(copy -> copy.copy().shard().equals(shard))
        .forEach(copy -> copy.trimmedBelow(firstFrames));
  }

  private List<CopyState> dependents() {
    RecoveryPolicy policy = recoveryPolicy();
    return policy.copies().stream().filter(policy::holdsQueues).map(this::stateOf).toList();
  }
}
