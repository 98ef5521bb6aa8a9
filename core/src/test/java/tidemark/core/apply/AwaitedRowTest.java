package tidemark.core.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidemark.core.apply.AwaitedRow.Peer;
import tidemark.core.apply.AwaitedRow.Sender;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;
import tidemark.core.routing.RoutingPlan;

class AwaitedRowTest {
  private static final Sender BEHIND = new Sender(false, new Lsn(5), Lsn.ZERO, Map.of());
  private static final Sender PAST = new Sender(false, new Lsn(10), Lsn.ZERO, Map.of());
  private static final Sender SAVED = new Sender(true, new Lsn(10), Lsn.ZERO, Map.of());
  private static final AwaitedRow ROW = new AwaitedRow(7, 1, new Lsn(10));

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
    Sender savedMeanwhile = new Sender(true, new Lsn(5), Lsn.ZERO, Map.of(1L, ROW.commit()));
    assertThat(isLost(Map.of(1L, awaiting(2), 2L, List.of(savedMeanwhile)))).isFalse();
  }

  /** This channel's copy was filled from a snapshot between the two commits. */
  @Test
  void aRowIsNotLostBecauseItsSenderWaitsForOneThatThisChannelHasSkipped() {
    Sender behind = new Sender(false, new Lsn(5), Lsn.ZERO, Map.of(2L, new Lsn(7)));
    Sender rebuilt = new Sender(false, new Lsn(8), new Lsn(8), Map.of(1L, ROW.commit()));
    Map<Long, List<Sender>> senders = Map.of(1L, List.of(behind), 2L, List.of(rebuilt));

    assertThat(ROW.outlook(senders::get)).isEqualTo(AwaitedRow.Outlook.MAY_COME);
    assertThat(new AwaitedRow(8, 2, new Lsn(7)).outlook(senders::get))
        .isEqualTo(AwaitedRow.Outlook.BELOW_FLOOR);
  }

  @Test
  void aSenderAtABarrierWaitsForSeveralRows() {
    assertThat(isLost(Map.of(1L, awaiting(2, 3), 2L, List.of(BEHIND), 3L, awaiting(1)))).isTrue();
    assertThat(isLost(Map.of(1L, awaiting(2, 3), 2L, List.of(BEHIND), 3L, awaiting(2)))).isFalse();
  }

  @Test
  void aRowThatARebuildHasSkippedIsLeftToTheGateHoweverLongThatRebuildTook() {
    Sender rebuilt = new Sender(false, new Lsn(20), new Lsn(20), Map.of());
    AwaitedRow.Outlook skipped = ROW.outlook(unused -> List.of(rebuilt));
    long hour = Duration.ofHours(1).toNanos();
    MovedRowWait wait = new MovedRowWait(0);

    assertThat(wait.givesUp(ROW.outlook(unused -> List.of()), hour - 1)).isFalse();
    assertThat(wait.givesUp(skipped, hour)).isFalse();
    assertThat(wait.givesUp(skipped, hour + Duration.ofSeconds(59).toNanos())).isFalse();
    assertThat(wait.givesUp(skipped, hour + Duration.ofSeconds(60).toNanos())).isTrue();
  }

  @Test
  void aSkippedRowClosesNoTableWhileItsShardHasAnotherWayOn() {
    MovedRowWait wait = new MovedRowWait(0);
    Peer building = new Peer(true, Lsn.ZERO);
    Peer past = new Peer(false, new Lsn(20));
    Peer behind = new Peer(false, new Lsn(5));

    assertThat(givesUpSkippedRow(wait, building, 0)).isFalse();
    assertThat(givesUpSkippedRow(wait, building, 100)).isFalse();
    assertThat(givesUpSkippedRow(wait, past, 200)).isFalse();
    assertThat(givesUpSkippedRow(wait, behind, 300)).isFalse();
    assertThat(givesUpSkippedRow(wait, building, 359)).isFalse();
    assertThat(givesUpSkippedRow(wait, behind, 360)).isTrue();
    assertThat(ROW.outlook(unused -> List.of(PAST), () -> List.of(past, building)))
        .isEqualTo(AwaitedRow.Outlook.LOST);
  }

  private static boolean givesUpSkippedRow(MovedRowWait wait, Peer peer, int second) {
    Sender rebuilt = new Sender(false, new Lsn(20), new Lsn(20), Map.of());
    return wait.givesUp(
        ROW.outlook(unused -> List.of(rebuilt), () -> List.of(peer)),
        Duration.ofSeconds(second).toNanos());
  }

  @Test
  void aHandoverNamesItsSender() {
    int last = RoutingPlan.MAX_CHANNELS - 1;

    assertThat(Change.senderOf(Change.handover(Lsn.MAX, last))).isEqualTo(last);
  }

  private static List<Sender> awaiting(long... handovers) {
    Map<Long, Lsn> awaits = new HashMap<>();
    LongStream.of(handovers).forEach(each -> awaits.put(each, ROW.commit()));
    return List.of(new Sender(false, new Lsn(5), Lsn.ZERO, awaits));
  }

  private static boolean isLost(Map<Long, List<Sender>> senders) {
    return ROW.outlook(senders::get) == AwaitedRow.Outlook.LOST;
  }
}
