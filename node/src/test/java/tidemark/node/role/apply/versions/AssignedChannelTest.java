package tidemark.node.role.apply.versions;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.role.apply.write.ReplicaBackends.Delay;

class AssignedChannelTest {
  @Test
  void aChannelThatWaitsForOthersForgetsThatItWasSlowButNotThatItFailed() {
    AssignedChannel channel = new AssignedChannel(0, null, null);
    channel.claimed(
        new ChannelPosition(
            0, 0, ChannelProgress.start(TimedLsn.ZERO, new QueueOffset(0, 0, TimedLsn.ZERO))));

    channel.noteDelay(new Delay(ChannelProblem.Kind.OTHER, "slow", false));
    assertThat(channel.problem).isPresent();
    channel.awaitOthers(0);
    assertThat(channel.problem.filter(it -> it.kind() == ChannelProblem.Kind.OTHER)).isEmpty();

    channel.setProblem(ChannelProblem.Kind.SCHEMA_CHANGE, "rejected");
    channel.awaitOthers(0);
    assertThat(channel.problem).isPresent();
  }
}
