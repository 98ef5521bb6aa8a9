package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.controller.Specs.at;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Lsn;
import tidemark.core.publish.ResolvedLsn;
import tidemark.core.quarantine.QuarantinedRelation;

/** When a single server that has restarted is told to let readers in. */
class RecoveryTargetTest {
  private static final String COPY = "main";
  private static final Predicate<Action> OPENS = CopyAction.MarkCurrent.class::isInstance;
  private static final QueueCursors CURSORS = new QueueCursors(List.of(0L), List.of(0L));
  private static final long LINK = 1;

  private Controller controller;
  private long nowNanos;

  RecoveryTargetTest() {
    begin(Specs.singleServer());
  }

  private void begin(ClusterSpec.Site site) {
    controller = new Controller(Specs.cluster(site, 1, 1, MaxSkew.UNLIMITED), 0, 0);
    post(new Event.ApplyNodeJoined(LINK, "n1"));
    post(new Event.AssignmentEpochIssued(1));
  }

  @Test
  void aNewGateWaitsForTheFirstGateThatTheLatestCaptureReports() {
    connect(100, false);
    captured(1, 100);
    assertThat(post(new Event.LeadershipConfirmed(1))).noneMatch(OPENS);
    assertThat(post(new Event.CaptureEpochsRead(1, List.of(2L)))).noneMatch(OPENS);

    captured(2, 200);
    assertThat(post(new Event.Tick(0))).noneMatch(OPENS);
    captured(2, 900);
    post(new Event.Tick(0));
    assertThat(publish(199)).noneMatch(OPENS);
    assertThat(publish(200)).anyMatch(OPENS);
  }

  @Test
  void aGateThatHasSeenTheServerServeNeedsOnlyToConfirmThatItStillLeads() {
    connect(100, true);
    captured(1, 900);
    nowNanos += 300 * Specs.MILLIS;
    assertThat(post(new Event.Tick(0))).contains(new CopyAction.Ping(COPY));
    post(new CopyEvent.Failed(COPY, "no answer"));

    assertThat(connect(100, false)).noneMatch(OPENS);
    assertThat(post(new Event.Tick(0))).noneMatch(OPENS);
    assertThat(post(new Event.LeadershipConfirmed(1))).anyMatch(OPENS);
  }

  @Test
  void aProposalCountsAsPublishedThoughItsAnswerIsLost() {
    connect(100, true);
    applied(150);
    post(new CopyEvent.Failed(COPY, "no answer"));

    connect(100, false);
    assertThat(post(new Event.LeadershipConfirmed(1))).noneMatch(OPENS);
    assertThat(publish(150)).anyMatch(OPENS);
  }

  @Test
  void theGateOfQueuesThatAreNewOrOldCountsOnlyFromTheFloor() {
    connect(100, false);
    captured(1, 100, Lsn.MAX, 0);
    assertThat(post(new Event.CaptureEpochsRead(1, List.of(1L)))).noneMatch(OPENS);

    captured(1, 200, new Lsn(500), 0);
    assertThat(post(new Event.Tick(0))).noneMatch(OPENS);
    assertThat(publish(499)).noneMatch(OPENS);
    assertThat(publish(500)).anyMatch(OPENS);
  }

  @Test
  void aStoredPauseIsABoundOnlyOnceTheSourceHasConfirmedIt() {
    post(new Event.PauseRestored(new Pause(at(100), 1)));
    connect(100, false);
    captured(1, 900, new Lsn(500), 0);
    assertThat(post(new Event.CaptureEpochsRead(1, List.of(1L)))).noneMatch(OPENS);
    assertThat(post(new Event.PauseConfirmed(new Lsn(90)))).noneMatch(OPENS);
    assertThat(post(new Event.PauseConfirmed(new Lsn(100)))).anyMatch(OPENS);
  }

  @Test
  void aSiteThatWaitsOpensWhereItIsHeld() {
    waitSince(100);
    captured(1, 900, Lsn.ZERO, 301);
    post(new Event.CaptureEpochsRead(1, List.of(1L)));

    publish(300);
    assertThat(post(new CopyEvent.Revealed(COPY, at(300)))).anyMatch(OPENS);
  }

  @Test
  void aSiteThatWasSetToWaitAfterTheClosingDoesNotOpenThere() {
    waitSince(600);
    captured(1, 900, Lsn.ZERO, 301);
    post(new Event.CaptureEpochsRead(1, List.of(1L)));

    publish(300);
    assertThat(post(new CopyEvent.Revealed(COPY, at(300)))).noneMatch(OPENS);
  }

  @Test
  void aTableThatTheServerHasClosedByItselfDoesNotLowerTheTarget() {
    waitSince(100);
    captured(1, 900);
    post(new Event.CaptureEpochsRead(1, List.of(1L)));
    post(
        new CopyEvent.QuarantineRead(
            COPY, List.of(new QuarantinedRelation(7, at(301), Lsn.MAX, null, "failed"))));

    assertThat(publish(900)).anyMatch(CopyAction.Reveal.class::isInstance);
    assertThat(post(new CopyEvent.Revealed(COPY, at(300)))).noneMatch(OPENS);
  }

  /** Begins again with a site that waits for closed tables, and whose server is back at LSN 100. */
  private void waitSince(long lsn) {
    ClusterSpec.Site site = new ClusterSpec.Site(COPY, 0, Specs.singleServer().copies(), true);
    begin(site);
    post(new Event.UnwaitedRestored(COPY, new Lsn(lsn)));
    connect(100, false);
    post(new CopyEvent.Revealed(COPY, at(100)));
  }

  private List<Action> connect(long lsn, boolean current) {
    return post(
        new CopyEvent.Connected(COPY, at(lsn), CURSORS, Lsn.ZERO, Lsn.ZERO, current, Lsn.ZERO, 0));
  }

  private void captured(long attempt, long lsn) {
    captured(attempt, lsn, Lsn.ZERO, 0);
  }

  private void captured(long attempt, long lsn, Lsn floor, long holdBefore) {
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
            at(holdBefore),
            floor));
  }

  private void applied(long lsn) {
    ResolvedLsn resolved = new ResolvedLsn(at(lsn), new Lsn(lsn));
    post(
        new Event.ProgressReported(
            LINK, List.of(new AssignmentProgress(COPY, 1, lsn, List.of(resolved), List.of()))));
  }

  private List<Action> publish(long lsn) {
    applied(lsn);
    return post(new CopyEvent.Published(COPY, at(lsn), Optional.empty(), at(0)));
  }

  private List<Action> post(Event event) {
    return controller.handle(event, nowNanos);
  }
}
