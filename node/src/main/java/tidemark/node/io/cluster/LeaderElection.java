package tidemark.node.io.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;

/**
 * Makes this node a candidate to lead a role. It takes over when both of the leader's heartbeats
 * have stopped: those written to ZooKeeper ("beats"), and those sent directly to this node
 * ("pulses"). If only one kind stops, the fault lies with ZooKeeper or the network between the two
 * nodes, and says nothing about the leader.
 */
public final class LeaderElection {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderElection.class);
  static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LOOK_MILLIS = 50;

  /** A longer gap between two polls means that this node, or ZooKeeper, was stalled. */
  private static final long GAP_NANOS = Duration.ofMillis(500).toNanos();

  /** After such a gap, how long the leader gets to send another heartbeat. */
  private static final long WAKING_NANOS = Duration.ofMillis(400).toNanos();

  /**
   * A leader that has lost ZooKeeper for this long, while this node has not, cannot do all its
   * work.
   */
  private static final long STRANDED_NANOS = Duration.ofSeconds(15).toNanos();

  private final Config config;
  private final ZooKeeperSession zooKeeper;
  private final LeaderRecord leaderRecord;
  private final ElectionId electionId;
  private final NodeConfig self;
  private final List<NodeConfig> rivals;

  private int latestTerm;
  private long pulseNanos = System.nanoTime();

  public LeaderElection(
      Config config, NodeConfig self, NodeConfig.Role role, ZooKeeperSession zooKeeper) {
    this.config = config;
    this.zooKeeper = zooKeeper;
    electionId = ElectionId.of(config, self, role);
    this.self = self;
    leaderRecord = new LeaderRecord(zooKeeper.client(), electionId);
    rivals = electionId.candidates(config).stream().filter(other -> !other.equals(self)).toList();
  }

  /** Starts answering the direct heartbeats of leaders. */
  public LeaderElection listen(NodeLinkServer linkServer) {
    linkServer.route(
        hello -> hello instanceof Message.Pulse pulse && pulse.role().equals(electionId.toString()),
        (scope, link, hello) -> answer(link, (Message.Pulse) hello));
    return this;
  }

  /** Waits until this node leads the role. The scope fails when it no longer does. */
  public Leadership lead(Scope scope) throws Exception {
    zooKeeper.awaitConnection();
    LeaderRecord.Sight seen = look();
    long beatNanos = System.nanoTime();
    long awakeNanos = beatNanos;
    for (long lookedNanos = beatNanos; ; Thread.sleep(LOOK_MILLIS)) {
      LeaderRecord.Sight sight = look();
      long now = System.nanoTime();
      beatNanos = sight.equals(seen) ? beatNanos : now;
      awakeNanos = now - lookedNanos > GAP_NANOS ? now : awakeNanos;
      lookedNanos = now;
      seen = sight;
      // If the record names this node, that earlier process is dead, since we hold its data
      // directory.
      boolean free = List.of("", self.name()).contains(seen.term().node());
      if (free || isLost(now - beatNanos, now - awakeNanos)) {
        Optional<LeaderRecord.Term> won = leaderRecord.take(seen, self.name());
        if (won.isPresent()) {
          if (!free) {
            LOG.info("{} has fallen silent; taking over as {}", seen.term().node(), electionId);
          }
          return begin(scope, won.get(), beatNanos);
        }
      }
    }
  }

  private synchronized boolean isLost(long withoutBeat, long awake) {
    boolean silent = Math.min(withoutBeat, System.nanoTime() - pulseNanos) > SILENCE_NANOS;
    return (silent && awake > WAKING_NANOS) || Math.min(withoutBeat, awake) > STRANDED_NANOS;
  }

  private LeaderRecord.Sight look() throws Exception {
    LeaderRecord.Sight sight = leaderRecord.look();
    synchronized (this) {
      latestTerm = sight.term().number();
    }
    return sight;
  }

  /**
   * Synchronized, so that no heartbeat of the previous leader is acknowledged after {@code
   * heardNanos}.
   */
  private synchronized Leadership begin(Scope scope, LeaderRecord.Term term, long beatNanos) {
    latestTerm = term.number();
    long heardNanos = pulseNanos - beatNanos > 0 ? pulseNanos : beatNanos;
    Leadership leadership = new Leadership(zooKeeper, electionId, term, heardNanos);
    leadership.hold(scope, config, rivals);
    return leadership;
  }

  private void answer(NodeLink link, Message.Pulse first) throws IOException {
    for (Message.Pulse pulse = first; ; pulse = link.receive(Message.Pulse.class)) {
      link.send(heard(pulse));
    }
  }

  private synchronized Message.Pulse heard(Message.Pulse pulse) {
    if (pulse.term() >= latestTerm) {
      pulseNanos = System.nanoTime();
    }
    return new Message.Pulse(pulse.role(), latestTerm);
  }
}
