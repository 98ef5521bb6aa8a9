package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.controller.Specs.at;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.gate.MaxSkew;

/** A new gate activates a site's only head, and can fence no copy. */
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
  void itDoesNotWaitForItsOwnLease() {
    assertThat(activate(false).actions()).anyMatch(HeadAction.class::isInstance);
  }

  private Step activate(boolean afterTimedLease) {
    reviewAt(0);
    post(new HeadEvent.RecordRead(SITE, 0, 1));
    post(new HeadEvent.Connected(SITE, 2, Optional.empty(), List.of()));
    post(new HeadEvent.Activated(SITE, at(100), Optional.empty(), afterTimedLease));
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
