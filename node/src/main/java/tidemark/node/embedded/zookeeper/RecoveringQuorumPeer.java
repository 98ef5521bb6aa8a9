package tidemark.node.embedded.zookeeper;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.SyncedLearnerTracker;
import org.apache.zookeeper.server.quorum.Vote;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.RateLimitedLog;
import tidemark.node.embedded.DiskProof;

/**
 * A ZooKeeper server that assumes its disk is old or empty until it has caught up with a leader
 * once. Until then it neither leads nor follows unless the other servers' {@link RecoveryVotes}
 * show that to be safe, and a leader that needs it for a majority cannot commit or serve anything.
 * If a server's vote does not come, a {@link DiskProof} takes its place.
 */
final class RecoveringQuorumPeer extends GuardedQuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveringQuorumPeer.class);
  private static final long QUIET_NANOS = 3_000_000_000L;

  /** The votes are the stronger proof, so they get this long. */
  private static final long VOTES_NANOS = 2_000_000_000L;

  private final DiskProof disk;
  private volatile boolean caughtUp;

  RecoveringQuorumPeer(CompletableFuture<Void> started, DiskProof disk) throws SaslException {
    super(started);
    this.disk = disk;
  }

  void trustDisk() {
    caughtUp = true;
    disk.caughtUp();
  }

  @Override
  public void setZabState(ZabState state) {
    super.setZabState(state);
    if (state == ZabState.BROADCAST && !caughtUp) {
      trustDisk();
      LOG.info("coordination: this node has caught up, and now counts in elections");
    }
  }

  @Override
  protected Election createElectionAlgorithm(int algorithm) {
    QuorumCnxManager links = createCnxnManager();
    links.listener.start();
    RecoveringElection election = new RecoveringElection(links);
    election.start();
    return election;
  }

  private final class RecoveringElection extends FastLeaderElection {
    private final RecoveryVotes recoveryVotes =
        new RecoveryVotes(getMyId(), getVotingView().size());
    private final RateLimitedLog waiting = new RateLimitedLog(LOG);
    private final long startNanos = System.nanoTime();

    RecoveringElection(QuorumCnxManager links) {
      super(RecoveringQuorumPeer.this, links);
    }

    /** ZooKeeper calls this for each vote that it hears, and stops when the count is a majority. */
    @Override
    protected SyncedLearnerTracker getVoteTracker(Map<Long, Vote> votes, Vote candidate) {
      SyncedLearnerTracker count = super.getVoteTracker(votes, candidate);
      if (caughtUp) {
        return count;
      }
      recoveryVotes.backed(getVote());
      if (recoveryVotes.isSafeToFollow(candidate, votes)
          || (System.nanoTime() - startNanos > VOTES_NANOS && disk.isCurrent())) {
        return count;
      }
      if (System.nanoTime() - startNanos > QUIET_NANOS) {
        waiting.warn(
            "coordination: waiting for more members, since this node's disk could be old;"
                + " if one is gone for good, start it with an empty data directory");
      }
      return super.getVoteTracker(Map.of(), candidate);
    }
  }
}
