package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.controller.Specs.at;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.ResolvedLsn;

/** When a single server that has restarted is told to let readers in. */
class RecoveryTargetTest {
  private static final String COPY = "main";
  private static final Action OPEN = new CopyAction.MarkCurrent(COPY);
  private static final QueueCursors CURSORS = new QueueCursors(List.of(0L), List.of(0L));
  private static final long LINK = 1;

  private final Controller controller =
      new Controller(Specs.cluster(Specs.singleServer(), 1, 1, MaxSkew.UNLIMITED), 0, 0);

  private long nowNanos;

  RecoveryTargetTest() {
    post(new Event.ApplyNodeJoined(LINK, "n1"));
    post(new Event.AssignmentEpochIssued(1));
  }

  @Test
  void aNewGateWaitsForTheFirstGateThatTheLatestCaptureReports() {
    connect(100, false);
    captured(1, 100);
    assertThat(post(new Event.LeadershipConfirmed(1))).doesNotContain(OPEN);
    assertThat(post(new Event.CaptureEpochsRead(1, List.of(2L)))).doesNotContain(OPEN);

    captured(2, 200);
    assertThat(post(new Event.Tick(0))).doesNotContain(OPEN);
    captured(2, 900);
    post(new Event.Tick(0));
    assertThat(publish(199)).doesNotContain(OPEN);
    assertThat(publish(200)).contains(OPEN);
  }

  @Test
  void aGateThatHasSeenTheServerServeNeedsOnlyToConfirmThatItStillLeads() {
    connect(100, true);
    captured(1, 900);
    nowNanos += 300 * Specs.MILLIS;
    assertThat(post(new Event.Tick(0))).contains(new CopyAction.Ping(COPY));
    post(new CopyEvent.Failed(COPY, "no answer"));

    assertThat(connect(100, false)).doesNotContain(OPEN);
    assertThat(post(new Event.Tick(0))).doesNotContain(OPEN);
    assertThat(post(new Event.LeadershipConfirmed(1))).contains(OPEN);
  }

  @Test
  void aProposalCountsAsPublishedThoughItsAnswerIsLost() {
    connect(100, true);
    applied(150);
    post(new CopyEvent.Failed(COPY, "no answer"));

    connect(100, false);
    assertThat(post(new Event.LeadershipConfirmed(1))).doesNotContain(OPEN);
    assertThat(publish(150)).contains(OPEN);
  }

  private List<Action> connect(long lsn, boolean current) {
    return post(new CopyEvent.Connected(COPY, at(lsn), CURSORS, Lsn.ZERO, current));
  }

  private void captured(long attempt, long lsn) {
    post(
        new Event.WatermarksReported(
            "capture",
            attempt,
            at(lsn),
            at(lsn),
            List.of(),
            List.of(),
            Optional.empty(),
            0,
            TimedLsn.ZERO));
  }

  private void applied(long lsn) {
    ResolvedLsn resolved = new ResolvedLsn(at(lsn), new Lsn(lsn));
    post(
        new Event.ProgressReported(
            LINK, List.of(new AssignmentProgress(COPY, 1, lsn, List.of(resolved), List.of()))));
  }

  private List<Action> publish(long lsn) {
    applied(lsn);
    return post(new CopyEvent.Published(COPY, at(lsn), Optional.empty()));
  }

  private List<Action> post(Event event) {
    return controller.handle(event, nowNanos);
  }
}
