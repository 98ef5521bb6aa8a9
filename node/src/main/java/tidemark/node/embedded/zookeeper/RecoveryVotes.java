package tidemark.node.embedded.zookeeper;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;

/**
 * What the other members have told one that has just started, and so cannot trust its own disk.
 *
 * <p>Whatever was committed with its help is on enough other disks that any majority without it
 * includes one. So a candidate is safe once such a majority is known to have nothing newer.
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
   * For each member, the most that it can have: one that is looking for a leader never votes for a
   * candidate with less than it has itself.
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
  boolean clears(Vote candidate, Map<Long, Vote> votes) {
    // Following is evidence only if our own vote cannot be what made the member follow.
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
