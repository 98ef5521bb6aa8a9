package tidemark.node.role.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.node.io.replica.ChannelPosition;

class LargePartPriorityTest {
  @Test
  void aChannelThatWaitsForAMovedRowDoesNotGoBeforeTheOneThatHasIt() {
    AssignedChannel waiting = amidPart(0);
    AssignedChannel sender = amidPart(1);
    LargePartPriority priority = new LargePartPriority(List.of(waiting, sender));
    priority.finished(waiting);
    priority.finished(sender);
    assertThat(priority.next(channel -> true)).contains(waiting);

    waiting.awaitOthers();
    priority.finished(waiting);

    assertThat(priority.next(channel -> true).filter(waiting::equals)).isEmpty();
  }

  private static AssignedChannel amidPart(int id) {
    ChannelProgress.Cursor cursor = ChannelProgress.Cursor.start(QueueOffset.start(TimedLsn.ZERO));
    AssignedChannel channel = new AssignedChannel(id, null, null);
    channel.claimed(
        new ChannelPosition(
            id, 0, new ChannelProgress(TimedLsn.ZERO, 1, 0, TimedLsn.ZERO, cursor)));
    return channel;
  }
}
