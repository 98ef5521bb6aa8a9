package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.controller.Specs.at;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;

/** A new gate takes over a site's only head, and can fence no copy. */
class HeadPublisherTest {
  private static final String SITE = "main";

  private final ClusterState cluster =
      new ClusterState(Specs.cluster(Specs.sharded(1, 1, 2), 1, 1, MaxSkew.UNLIMITED), 0, 0);
  private final HeadPublisher publisher = new HeadPublisher(cluster, cluster.site(SITE), 0);

  @Test
  void itWaitsForTheLeaseOfAHeadThatHasLeftTheFile() {
    assertThat(activate(true).actions()).noneMatch(HeadAction.class::isInstance);
    assertThat(reviewAt(3000).actions()).noneMatch(HeadAction.class::isInstance);
    assertThat(reviewAt(3400).actions()).anyMatch(HeadAction.class::isInstance);
  }

  @Test
  void slowRenewalsLeaveTimeForPublishing() {
    resumeWithSchemaChangeAt(0);
    List<Action> actions = new ArrayList<>();
    for (long millis = 0;
        millis < 3000 && actions.stream().noneMatch(HeadAction.PrepareSchema.class::isInstance);
        millis += 300) {
      Step step = new Step(millis * Specs.MILLIS);
      publisher.handle(new HeadEvent.Done(SITE), step);
      actions.addAll(step.actions());
    }

    assertThat(actions).anyMatch(HeadAction.PrepareSchema.class::isInstance);
  }

  @Test
  void fencesDoNotStopAHeadThatReadsACopyWhichHasLeft() {
    List<String> witnesses = List.of(cluster.site(SITE).copies().get(0).name());

    assertThat(activateAfter(false, witnesses).actions()).noneMatch(HeadAction.class::isInstance);
    assertThat(reviewAt(3000).actions()).noneMatch(HeadAction.class::isInstance);
    assertThat(reviewAt(3400).actions()).anyMatch(HeadAction.class::isInstance);
    assertThat(publisher.snapshot(0).failure()).isEmpty();
  }

  @Test
  void aFenceOnACopyThatTheOldHeadDoesNotAskStopsNothing() {
    activateAfter(false, List.of());
    reviewAt(3400);

    assertThat(publisher.snapshot(0).failure()).contains("earlier head old");
  }

  @Test
  void itGivesUpAnEpochThatACopyHadBeforeZooKeeperWasRestored() {
    CopyState copy = cluster.site(SITE).copies().get(0);
    QueueCursors cursors = new QueueCursors(List.of(0L), List.of(0L));
    copy.connected(
        new CopyEvent.Connected(
            copy.name(), at(100), cursors, Lsn.ZERO, Lsn.ZERO, true, Lsn.ZERO, 2),
        0);

    assertThat(activate(false).actions()).anyMatch(HeadAction.Abandon.class::isInstance);
  }

  @Test
  void itDoesNotWaitForItsOwnLease() {
    assertThat(activate(false).actions()).anyMatch(HeadAction.class::isInstance);
  }

  @Test
  void itOpensOnlyWhenTheCopyThatItReadsHasItsEpoch() {
    SiteState site = cluster.site(SITE);
    QueueCursors cursors = new QueueCursors(List.of(0L), List.of(0L));
    for (CopyState copy : site.copies()) {
      copy.connected(
          new CopyEvent.Connected(
              copy.name(), at(100), cursors, Lsn.ZERO, Lsn.ZERO, true, Lsn.ZERO, 0),
          0);
      copy.isCurrent();
    }
    site.review(new Step(0));
    cluster.leadership().confirmed(Long.MAX_VALUE);

    assertThat(opensAfter(activate(false))).isFalse();
    assertThat(opensAfter(reviewAt(0))).isFalse();
    site.read(0).fenced(2, "");
    assertThat(opensAfter(reviewAt(0))).isTrue();
  }

  /** Answers the head's actions until it serves, or has nothing left to do. */
  private boolean opensAfter(Step step) {
    return step.actions().stream().anyMatch(HeadAction.Serve.class::isInstance)
        || (step.actions().stream().anyMatch(HeadAction.class::isInstance)
            && opensAfter(post(new HeadEvent.Migrated(SITE, true, List.of()))));
  }

  @Test
  void aCopyBelowTheHeadsLastSchemaChangeLacksItsViews() {
    resumeWithSchemaChangeAt(80);

    assertThat(hasPublishedViews(70, 0)).isFalse();
    assertThat(hasPublishedViews(80, 0)).isTrue();
  }

  @Test
  void aHeadWhoseSchemaIsAheadAsksForNoMoreThanItsLsn() {
    resumeWithSchemaChangeAt(150);

    assertThat(hasPublishedViews(99, 0)).isFalse();
    assertThat(hasPublishedViews(100, 0)).isTrue();
  }

  /** The copy was built after the change had been taken back, and has the first catalog's views. */
  @Test
  void aRebuiltCopyIsComparedOnlyWithTheCatalogThatTheHeadHas() {
    resumeWithSchemaChangeAt(80);
    assertThat(hasPublishedViews(120, 120)).isFalse();

    cluster
        .site(SITE)
        .catalogs()
        .add("copy", new CatalogVersion(1, new Lsn(80), Catalog.EMPTY, ""));
    assertThat(hasPublishedViews(120, 120)).isTrue();
  }

  private void resumeWithSchemaChangeAt(long lsn) {
    reviewAt(0);
    post(new HeadEvent.RecordRead(SITE, 0, 1));
    post(new HeadEvent.Connected(SITE, 2, Optional.of(at(100)), List.of(), new Lsn(lsn)));
  }

  private boolean hasPublishedViews(long consistent, long floor) {
    SiteState site = cluster.site(SITE);
    CopyState copy = site.read(0);
    QueueCursors cursors = new QueueCursors(List.of(0L), List.of(0L));
    copy.connected(
        new CopyEvent.Connected(
            copy.name(), at(consistent), cursors, new Lsn(floor), Lsn.ZERO, false, Lsn.ZERO, 0),
        0);
    copy.setViews(new ShardViews("", ""));
    assertThat(site.readsCopyWithOtherSchema()).isNotEqualTo(site.hasPublishedViews(copy));
    return site.hasPublishedViews(copy);
  }

  private Step activate(boolean afterTimedLease) {
    return activate(Optional.empty(), afterTimedLease);
  }

  private Step activateAfter(boolean canBeFenced, List<String> witnesses) {
    cluster.site(SITE).copies().forEach(copy -> copy.fenced(2, ""));
    return activate(
        Optional.of(new HeadEvent.FormerHead("old", canBeFenced, witnesses, Map.of())), false);
  }

  private Step activate(Optional<HeadEvent.FormerHead> former, boolean afterTimedLease) {
    reviewAt(0);
    post(new HeadEvent.RecordRead(SITE, 0, 1));
    post(new HeadEvent.Connected(SITE, 2, Optional.empty(), List.of(), Lsn.ZERO));
    post(new HeadEvent.Activated(SITE, at(100), former, afterTimedLease));
    return post(new HeadEvent.Done(SITE));
  }

  private Step post(HeadEvent event) {
    Step step = new Step(0);
    publisher.handle(event, step);
    return step;
  }

  private Step reviewAt(long millis) {
    Step step = new Step(millis * Specs.MILLIS);
    publisher.review(step);
    return step;
  }
}
