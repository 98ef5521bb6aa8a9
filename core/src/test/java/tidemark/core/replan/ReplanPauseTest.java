package tidemark.core.replan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class ReplanPauseTest {
  private static final Lsn END = new Lsn(100);

  private final ReplanPause pause = new ReplanPause(Duration.ofSeconds(3));

  private static CopyStanding copy(String site, int shard, long lsn) {
    return new CopyStanding(site, site, shard, new Lsn(lsn), Optional.empty(), 0);
  }

  private boolean isTooLongAt(int second, CopyStanding... copies) {
    return pause.isTooLong(List.of(copies), END, Duration.ofSeconds(second).toNanos());
  }

  private boolean wouldBeShortAt(int second, CopyStanding... copies) {
    return pause.wouldBeShort(List.of(copies), Duration.ofSeconds(second).toNanos());
  }

  @Test
  void aSitesOwnSlowBatchIsNoPauseUntilItSeemsStuck() {
    assertThat(isTooLongAt(0, copy("a", 0, 100), copy("a", 1, 10))).isFalse();
    assertThat(isTooLongAt(30, copy("a", 0, 100), copy("a", 1, 10))).isFalse();
    assertThat(isTooLongAt(40, copy("a", 0, 100), copy("a", 1, 20))).isFalse();
    assertThat(isTooLongAt(83, copy("a", 0, 100), copy("a", 1, 20))).isFalse();
    assertThat(isTooLongAt(84, copy("a", 0, 100), copy("a", 1, 20))).isTrue();
  }

  @Test
  void aSpareCopyThatStillMovesHoldsReadersNoLongerThanAllowed() {
    assertThat(isTooLongAt(0, copy("a", 0, 100), copy("a", 0, 10))).isFalse();
    assertThat(isTooLongAt(3, copy("a", 0, 100), copy("a", 0, 20))).isFalse();
    assertThat(isTooLongAt(4, copy("a", 0, 100), copy("a", 0, 30))).isTrue();
  }

  @Test
  void norDoesAnotherSite() {
    assertThat(isTooLongAt(0, copy("a", 0, 90), copy("b", 0, 10))).isFalse();
    assertThat(isTooLongAt(9, copy("a", 0, 100), copy("b", 0, 20))).isFalse();
    assertThat(isTooLongAt(13, copy("a", 0, 100), copy("b", 0, 30))).isTrue();
  }

  @Test
  void aSpareCopyFirstCatchesUp() {
    assertThat(wouldBeShortAt(0, copy("a", 0, 50), copy("a", 0, 10))).isFalse();
    assertThat(wouldBeShortAt(2, copy("a", 0, 70), copy("a", 0, 50))).isFalse();
    assertThat(wouldBeShortAt(3, copy("a", 0, 80), copy("a", 0, 70))).isTrue();
  }
}
