package tidemark.node.embedded.zookeeper;

import static org.apache.zookeeper.server.quorum.QuorumPeer.ServerState.FOLLOWING;
import static org.apache.zookeeper.server.quorum.QuorumPeer.ServerState.LEADING;
import static org.apache.zookeeper.server.quorum.QuorumPeer.ServerState.LOOKING;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;
import org.junit.jupiter.api.Test;

/** Member 1 of three has just started. These are orders of messages that no fault test can pick. */
class RecoveryVotesTest {
  private final RecoveryVotes recoveryVotes = new RecoveryVotes(1, 3);

  @Test
  void oneOtherMemberIsNotEnough() {
    Vote third = vote(3, 10, LOOKING);
    assertThat(recoveryVotes.isSafeToFollow(third, Map.of(1L, third, 3L, third))).isFalse();
    assertThat(recoveryVotes.isSafeToFollow(third, Map.of(1L, third, 2L, vote(2, 9, LOOKING))))
        .isTrue();
  }

  @Test
  void aMemberWithMoreDoesNotVouchForOneWithLess() {
    Vote third = vote(3, 10, LOOKING);
    assertThat(recoveryVotes.isSafeToFollow(third, Map.of(2L, vote(2, 11, LOOKING), 3L, third)))
        .isFalse();
  }

  @Test
  void aFollowerVouchesOnlyForALeaderThatWasElectedWithoutUs() {
    Map<Long, Vote> votes = Map.of(2L, vote(3, 10, FOLLOWING), 3L, vote(3, 10, LEADING));
    assertThat(recoveryVotes.isSafeToFollow(vote(3, 10, FOLLOWING), votes)).isTrue();
    recoveryVotes.backed(vote(3, 10, LOOKING));
    assertThat(recoveryVotes.isSafeToFollow(vote(3, 10, FOLLOWING), votes)).isFalse();
  }

  @Test
  void aLeadersVoteDoesNotTellWhatItHasCommittedSince() {
    Vote third = vote(3, 10, LOOKING);
    assertThat(recoveryVotes.isSafeToFollow(third, Map.of(2L, vote(2, 5, LEADING), 3L, third)))
        .isFalse();
  }

  private static Vote vote(long candidate, long zxid, ServerState state) {
    return new Vote(candidate, zxid, /* electionEpoch= */ 1, /* peerEpoch= */ 1, state);
  }
}
