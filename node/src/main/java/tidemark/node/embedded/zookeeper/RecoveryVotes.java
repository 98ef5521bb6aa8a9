package tidemark.node.embedded.zookeeper;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;

/**
 * The votes that a ZooKeeper server has received since it started, while it cannot yet trust its
 * own disk.
 *
 * <p>Whatever was committed with this server's help is on enough other disks that any majority
 * without this server includes one of them. So a candidate is safe once such a majority is known to
 * have nothing newer than the candidate.
 */
final class RecoveryVotes {
  private static final Comparator<Vote> NEWER_LAST =
      Comparator.comparingLong(Vote::getPeerEpoch).thenComparingLong(Vote::getZxid);

  private record Candidacy(long member, long epoch, long zxid) {
    Candidacy(Vote vote) {
      this(vote.getId(), vote.getPeerEpoch(), vote.getZxid());
    }
  }

  private final long self;
  private final int needed;

  /**
   * For each server, an upper bound on its data: a server that is looking for a leader never votes
   * for a candidate with older data than its own.
   */
  private final Map<Long, Vote> ceilings = new HashMap<>();

  private final Set<Candidacy> backed = new HashSet<>();

  RecoveryVotes(long self, int members) {
    this.self = self;
    needed = Math.min(members / 2 + 1, members - 1);
  }

  /** Notes a vote that this member has cast. */
  void backed(Vote vote) {
    backed.add(new Candidacy(vote));
  }

  /** Takes in the members' latest votes, and says whether it is safe to follow the candidate. */
  boolean isSafeToFollow(Vote candidate, Map<Long, Vote> votes) {
    // That a server follows the candidate is evidence only if our own vote cannot have caused it.
    boolean electedWithoutUs = !backed.contains(new Candidacy(candidate));
    Set<Long> witnesses = new HashSet<>();
    witnesses.add(candidate.getId());
    votes.forEach(
        (member, vote) -> {
          if (vote.getState() == ServerState.LOOKING) {
            ceilings.put(member, vote);
          } else if (electedWithoutUs && vote.equals(candidate)) {
            witnesses.add(member);
          }
        });
    ceilings.forEach(
        (member, ceiling) -> {
          if (NEWER_LAST.compare(ceiling, candidate) <= 0) {
            witnesses.add(member);
          }
        });
    witnesses.remove(self);
    return witnesses.size() >= needed;
  }
}
