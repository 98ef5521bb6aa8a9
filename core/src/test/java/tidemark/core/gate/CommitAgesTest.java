package tidemark.core.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

class CommitAgesTest {
  private static final int CAPTURED = 0;
  private static final int QUEUED = 1;
  private static final int PUBLISHED = 2;

  private final CommitAges ages = new CommitAges(List.of("risk"));

  private static TimedLsn commit(long lsn, long millis) {
    return new TimedLsn(new Lsn(lsn), millis * 1000);
  }

  private void advance(long gate, long consistent, long millis) {
    ages.advanced(new Lsn(gate), site -> new Lsn(consistent), millis * 1000);
  }

  private AgeHistogram at(int stage) {
    return ages.stages().get(stage).ages();
  }

  @Test
  void commitsBehindAStallCountWithTheirWholeWait() {
    ages.captured(commit(10, 1), 1000);
    ages.captured(commit(20, 100), 102_000);
    advance(20, 10, 105);
    ages.captured(commit(30, 900), 902_000);
    advance(30, 10, 905);
    advance(30, 30, 1000);

    assertThat(at(CAPTURED).sumMicros()).isEqualTo(2 * 2000);
    assertThat(at(QUEUED).sumMicros()).isEqualTo(2 * 5000);
    assertThat(at(PUBLISHED).sumMicros()).isEqualTo(900_000 + 100_000);
  }

  @Test
  void anIdleSourceAndAReadingThatBeginsAgainAddNoAges() {
    ages.captured(commit(50, 7), 3_600_000_000L);
    ages.captured(commit(60, 7), 3_601_000_000L);
    ages.captured(commit(40, 5), 3_602_000_000L);
    advance(60, 60, 3_603_000);

    assertThat(ages.stages()).allMatch(stage -> stage.ages().quantileMillis(0.5).isEmpty());
  }

  @Test
  void aSiteThatStandsStillKeepsABoundedNumberOfCommits() {
    for (int i = 1; i <= 2 * CommitAges.MAX_WAITING; i++) {
      ages.captured(commit(i, i), i * 1000L);
    }
    advance(Long.MAX_VALUE, Long.MAX_VALUE, 100_000);

    assertThat(at(PUBLISHED).count()).isEqualTo(CommitAges.MAX_WAITING);
  }

  @Test
  void aQuantileLiesInTheBucketOfTheExactOne() {
    Random random = new Random(1);
    AgeHistogram.Counter counter = new AgeHistogram.Counter();
    LongStream.range(0, 500).forEach(unused -> counter.add(200_000_000));
    AgeHistogram before = counter.histogram();
    long[] micros =
        random.doubles(1000).mapToLong(x -> (long) Math.pow(10, 3 + 4 * x)).sorted().toArray();
    LongStream.of(micros).forEach(counter::add);

    for (int percent = 1; percent < 100; percent++) {
      double exact = (double) micros[percent * 10 - 1] / 1000;
      assertThat(counter.histogram().since(before).quantileMillis(percent / 100.0).orElseThrow())
          .isBetween(exact / 2.5, exact * 2.5);
    }
  }
}
