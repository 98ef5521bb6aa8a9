package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.controller.Specs.at;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.Fixtures;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;

/** Two shards of two copies, behind a head that has come back at LSN 100. */
class HeadReopeningTest {
  private static final ClusterSpec.Site SITE = Specs.sharded(1, 2, 2);
  private static final long EPOCH = 7;

  @Test
  void theHeadPublishesTheLowestBoundFromTheFurthestCopies() {
    HeadReopening.Plan plan =
        plan(current(0, 100), current(1, 130), current(2, 120), current(3, 110)).orElseThrow();

    assertThat(plan.publish().orElseThrow().consistent()).isEqualTo(at(120));
    assertThat(plan.read()).extracting(copy -> copy.spec().name()).containsExactly("0/1", "1/0");
  }

  @Test
  void aShardVouchesOnlyIfAllItsCopiesAreCurrent() {
    assertThat(plan(current(0, 100), restarted(1, 100), current(2, 100))).isEmpty();
    assertThat(plan(current(0, 100), current(1, 100), restarted(2, 100)).orElseThrow().publish())
        .isEmpty();
  }

  @Test
  void nothingIsPublishedThatSomeShardLacks() {
    assertThat(plan(current(0, 130), current(1, 130), restarted(2, 120))).isEmpty();
  }

  @Test
  void nothingIsPublishedThroughACopyThatHasRestarted() {
    assertThat(plan(current(0, 300), current(1, 300), current(2, 100), restarted(3, 300)))
        .isEmpty();
  }

  @Test
  void aHeadTakesTheEpochOfTheFenceButIsNotReopenedIfItHasASpare() {
    List<HeadReopening.Copy> all = IntStream.range(0, 4).mapToObj(i -> current(i, 100)).toList();

    assertThat(HeadReopening.plan(SITE, at(100), EPOCH, all)).isPresent();
    assertThat(HeadReopening.plan(SITE, at(100), EPOCH - 1, all).orElseThrow().epoch())
        .isEqualTo(EPOCH);
    assertThat(HeadReopening.plan(SITE, at(100), EPOCH + 1, all)).isEmpty();
    assertThat(HeadReopening.plan(Specs.sharded(2, 2, 2), at(100), EPOCH, all)).isEmpty();
  }

  @Test
  void aHeadThatWaitsMustHaveWhatWasPublishedBeforeItsSiteWasSetToWait() {
    ClusterSpec.Site site = new ClusterSpec.Site("main", 1, Specs.sharded(1, 1, 1).copies(), true);
    Catalog closed =
        new SchemaChange.Close(List.of(7), ClosureReason.Cause.NOT_COPIED, "")
            .applyTo(Catalog.of(List.of(Fixtures.table(7))))
            .catalog()
            .committedAt(at(101));
    LongFunction<List<HeadReopening.Copy>> waitingSince =
        lsn ->
            List.of(
                new HeadReopening.Copy(
                    site.copies().get(0),
                    at(300),
                    true,
                    EPOCH,
                    Lsn.ZERO,
                    new CatalogVersion(1, new Lsn(101), closed, ""),
                    new ShardViews("", ""),
                    false,
                    new Lsn(lsn)));

    assertThat(HeadReopening.plan(site, at(100), EPOCH, waitingSince.apply(50))).isPresent();
    assertThat(HeadReopening.plan(site, at(100), EPOCH, waitingSince.apply(200))).isEmpty();
  }

  private static Optional<HeadReopening.Plan> plan(HeadReopening.Copy... answered) {
    return HeadReopening.plan(SITE, at(100), EPOCH, List.of(answered));
  }

  private static HeadReopening.Copy current(int index, long lsn) {
    return copy(index, lsn, true);
  }

  private static HeadReopening.Copy restarted(int index, long lsn) {
    return copy(index, lsn, false);
  }

  private static HeadReopening.Copy copy(int index, long lsn, boolean current) {
    CatalogVersion catalog = new CatalogVersion(0, Lsn.ZERO, Catalog.EMPTY, "");
    return new HeadReopening.Copy(
        SITE.copies().get(index),
        at(lsn),
        current,
        EPOCH,
        Lsn.ZERO,
        catalog,
        new ShardViews("", ""),
        false,
        Lsn.ZERO);
  }
}
