package tidemark.core.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tidemark.core.apply.AwaitedRow.Sender;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;
import tidemark.core.routing.RoutingPlan;

class AwaitedRowTest {
  private static final Sender BEHIND = new Sender(false, new Lsn(5), OptionalLong.empty());
  private static final Sender PAST = new Sender(false, new Lsn(10), OptionalLong.empty());
  private static final Sender SAVED = new Sender(true, new Lsn(10), OptionalLong.empty());

  @Test
  void aRowIsLostOnceItsSenderIsPastTheCommitOnEveryCopyThatAnswers() {
    assertThat(isLost(Map.of(1L, List.of(PAST, PAST)))).isTrue();
    assertThat(isLost(Map.of(1L, List.of(PAST, BEHIND)))).isFalse();
    assertThat(isLost(Map.of(1L, List.of(PAST, SAVED)))).isFalse();
    assertThat(isLost(Map.of(1L, List.of()))).isFalse();
  }

  @Test
  void aRowIsLostIfItsSenderWaitsInACircleThatLeadsBackToIt() {
    assertThat(isLost(Map.of(1L, awaiting(2), 2L, awaiting(3), 3L, awaiting(1)))).isTrue();
    assertThat(isLost(Map.of(1L, awaiting(2), 2L, awaiting(3), 3L, awaiting(2)))).isFalse();
    assertThat(isLost(Map.of(1L, awaiting(2), 2L, List.of(PAST)))).isFalse();
    Sender savedMeanwhile = new Sender(true, new Lsn(5), OptionalLong.of(1));
    assertThat(isLost(Map.of(1L, awaiting(2), 2L, List.of(savedMeanwhile)))).isFalse();
  }

  @Test
  void aHandoverNamesItsSender() {
    int last = RoutingPlan.MAX_CHANNELS - 1;

    assertThat(Change.senderOf(Change.handover(Lsn.MAX, last))).isEqualTo(last);
  }

  private static List<Sender> awaiting(long handover) {
    return List.of(new Sender(false, new Lsn(5), OptionalLong.of(handover)));
  }

  private static boolean isLost(Map<Long, List<Sender>> senders) {
    return new AwaitedRow(7, 1, new Lsn(10)).isLost(senders::get);
  }
}
