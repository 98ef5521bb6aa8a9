package tidemark.node.io.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.election.Candidate;
import tidemark.core.election.ElectionTimeouts;
import tidemark.core.election.LeaderLease;
import tidemark.core.election.LeaderObservation;
import tidemark.core.election.Term;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;
import tidemark.node.embedded.zookeeper.EmbeddedZooKeeper;

/** Does the I/O for this node's {@link Candidate} in one election. */
public final class LeaderElection {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderElection.class);
  private static final ElectionTimeouts TIMEOUTS = ElectionTimeouts.DEFAULT;

  /** By this process. A node that leads one role lets the others go first for the next. */
  private static final AtomicInteger TERMS_HELD = new AtomicInteger();

  private static final int POLLS_OF_DEFERENCE = 2;

  /** ZooKeeper's clients take up to a second to find a quorum that has just formed. */
  private static final int POLLS_OF_DEFERENCE_AT_A_START = 25;

  private static final String FILES_DISAGREE =
      "the gate %1$s is silent, and this node cannot take over: that node's file has the gates %2$s, and this one's %3$s."
          + " Give this node the same gates, or start a gate named %1$s";

  private final RateLimitedLog problemLog = new RateLimitedLog(LOG);
  private final LiveConfig live;
  private final ZooKeeperSession zooKeeper;
  private final LeaderRecord leaderRecord;
  private final ElectionId electionId;
  private final NodeConfig self;

  /** Guarded by this object. */
  private final Candidate candidate;

  private BooleanSupplier isDemoted = () -> false;
  private volatile boolean hasSeenALeader;

  public LeaderElection(
      LiveConfig live, NodeConfig self, NodeConfig.Role role, ZooKeeperSession zooKeeper) {
    this.live = live;
    this.zooKeeper = zooKeeper;
    electionId = ElectionId.of(live.get(), self, role);
    this.self = self;
    leaderRecord = new LeaderRecord(zooKeeper.client(), electionId);
    candidate = new Candidate(self.name(), names(rivals(live.get())), TIMEOUTS, System.nanoTime());
  }

  /** The other candidates. */
  public List<NodeConfig> rivals(Config config) {
    return electionId.candidates(config).stream()
        .filter(other -> !other.name().equals(self.name()))
        .toList();
  }

  /** Empty in an election of capture, which relies on no lease. */
  private List<String> gates(Config config) {
    return electionId.role() == NodeConfig.Role.GATE
        ? names(electionId.candidates(config))
        : List.of();
  }

  private static List<String> names(List<NodeConfig> nodes) {
    return nodes.stream().map(NodeConfig::name).toList();
  }

  /** Starts answering the direct heartbeats of leaders. */
  public LeaderElection listen(NodeLinkServer linkServer) {
    linkServer.route(
        hello ->
            hello instanceof Message.Heartbeat heartbeat
                && heartbeat.role().equals(electionId.toString()),
        (scope, link, hello) -> answer(link, (Message.Heartbeat) hello));
    return this;
  }

  /** Has this node resign when it is demoted, and then let the others go first. */
  public LeaderElection yieldingWhen(BooleanSupplier demoted) {
    isDemoted = demoted;
    return this;
  }

  /** Waits until this node leads the role. The scope fails when it no longer does. */
  public Leadership lead(Scope scope) throws Exception {
    zooKeeper.awaitConnection();
    synchronized (this) {
      candidate.startWatching();
    }
    for (int deferredPolls = 0; ; Thread.sleep(TIMEOUTS.poll().toMillis())) {
      Config config = live.get();
      List<String> gates = gates(config);
      LeaderObservation seen = withoutRemovedNodes(leaderRecord.read(), config);
      Candidate.Decision decision = observe(seen, config);
      if (decision == Candidate.Decision.FILES_DISAGREE) {
        problemLog.warn(FILES_DISAGREE.formatted(seen.term().leader(), seen.candidates(), gates));
        continue;
      }
      if (decision == Candidate.Decision.WAIT) {
        hasSeenALeader = true;
      }
      deferredPolls = decision == Candidate.Decision.WAIT ? 0 : deferredPolls + 1;
      boolean defers = !rivals(config).isEmpty() && deferredPolls <= pollsOfDeference();
      Optional<Term> won =
          decision == Candidate.Decision.WAIT || defers
              ? Optional.empty()
              : leaderRecord.take(seen, self.name(), gates);
      if (won.isPresent()) {
        hasSeenALeader = true;
        if (decision == Candidate.Decision.REPLACE_LEADER) {
          LOG.info("{} has fallen silent; taking over as {}", seen.term().leader(), electionId);
        }
        Leadership leadership =
            new Leadership(zooKeeper, electionId, beginTerm(won.get()), TIMEOUTS);
        TERMS_HELD.incrementAndGet();
        scope.own(TERMS_HELD::decrementAndGet);
        leadership.hold(scope, live, this::rivals);
        // A lease holds only among the candidates that the record names.
        if (!gates(live.inForceFor(scope, this::gates)).equals(gates)) {
          throw new IOException("the gates have just changed");
        }
        if (!rivals(config).isEmpty()) {
          scope.spawn("awaiting a demotion", this::failOnceDemoted);
        }
        return leadership;
      }
    }
  }

  /** Capture's takeover is the longest, and should not have to wait for ZooKeeper's own as well. */
  private int pollsOfDeference() {
    if (electionId.role() == NodeConfig.Role.CAPTURE && EmbeddedZooKeeper.isLeadingHere()) {
      return hasSeenALeader ? 2 * POLLS_OF_DEFERENCE : POLLS_OF_DEFERENCE_AT_A_START;
    }
    return TERMS_HELD.get() > 0 ? POLLS_OF_DEFERENCE : 0;
  }

  /** To shut out a candidate is right if a command has removed it, and not just one file. */
  private LeaderObservation withoutRemovedNodes(LeaderObservation seen, Config config) {
    return config.topology().version() == 0 || !seen.candidates().contains(self.name())
        ? seen
        : new LeaderObservation(
            seen.term(),
            seen.heartbeats(),
            seen.candidates().stream().filter(gates(config)::contains).toList());
  }

  /** A node that has won although it was demoted is the last resort, and stays. */
  private void failOnceDemoted() throws IOException, InterruptedException {
    while (isDemoted.getAsBoolean()) {
      Thread.sleep(TIMEOUTS.directHeartbeat().toMillis());
    }
    while (!isDemoted.getAsBoolean()) {
      Thread.sleep(TIMEOUTS.directHeartbeat().toMillis());
    }
    throw new IOException("this node leaves the lead to another");
  }

  private synchronized Candidate.Decision observe(LeaderObservation seen, Config config) {
    candidate.setRivals(names(rivals(config)));
    candidate.setDemoted(isDemoted.getAsBoolean());
    return candidate.observe(seen, System.nanoTime());
  }

  private synchronized LeaderLease beginTerm(Term term) {
    return candidate.beginTerm(term);
  }

  private void answer(NodeLink link, Message.Heartbeat first) throws IOException {
    for (Message.Heartbeat heartbeat = first; ; heartbeat = link.receive(Message.Heartbeat.class)) {
      link.send(heard(heartbeat));
    }
  }

  private synchronized Message.Heartbeat heard(Message.Heartbeat heartbeat) {
    return new Message.Heartbeat(
        heartbeat.role(), candidate.acknowledgeHeartbeat(heartbeat.term(), System.nanoTime()));
  }
}
