package tidemark.core.versions.collect;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidemark.core.versions.collect.CompactionSchedule.Choice;
import tidemark.core.versions.collect.CompactionSchedule.Storage;

class CompactionScheduleTest {
  private static final long MB = 1 << 20;
  private static final long TRY_NANOS = Duration.ofMillis(20).toNanos();
  private static final int PERIOD = (int) CompactionSchedule.PERIOD.toSeconds();

  private record Try(int second, Choice choice) {}

  private final CompactionSchedule schedule = new CompactionSchedule();

  /** One pass a second. */
  private List<Try> play(int seconds, IntFunction<List<Storage>> at, Consumer<Choice> outcome) {
    List<Try> tries = new ArrayList<>();
    for (int second = 0; second < seconds; second++) {
      schedule.observe(at.apply(second), Duration.ofSeconds(second - 7L).toNanos());
      for (Optional<Choice> next = schedule.next(); next.isPresent(); next = schedule.next()) {
        tries.add(new Try(second, next.get()));
        schedule.spent(TRY_NANOS);
        outcome.accept(next.get());
      }
    }
    return tries;
  }

  private static List<Storage> small(long rows) {
    return List.of(new Storage(1, 20 * MB, rows, 0, false));
  }

  @Test
  void aTableThatHasCooledDownIsCompactedOnceEvenIfItDoesNotShrink() {
    List<Try> tries = play(600, second -> small(second < 5 ? 60_000 : 4000), schedule::compacted);
    assertThat(tries).hasSize(1);
    assertThat(tries.get(0).second()).isBetween(5 + PERIOD, 5 + 2 * PERIOD);
    assertThat(tries.get(0).choice().mostRows()).isBetween(4000L, 30_000L);
  }

  @Test
  void aTableThatFillsAgainAndAgainIsLeftAlone() {
    assertThat(play(600, second -> small(second % 15 == 0 ? 60_000 : 0), schedule::compacted))
        .isEmpty();
  }

  @Test
  void neitherLittleWasteNorManyRowsNorWideOnesAreWorthTheLock() {
    IntFunction<List<Storage>> tables =
        second ->
            List.of(
                new Storage(1, MB / 2, 0, 5000, false),
                new Storage(2, 100 * MB, 100_000, 1_000_000, false),
                new Storage(3, 500 * MB, 400, 2000, false));
    assertThat(play(600, tables, schedule::compacted)).isEmpty();
  }

  @Test
  void aBurdenIsDueAtOnceButMayHaveManyRowsOnlyWhenTheyStay() {
    List<Try> tries =
        play(
            3 * PERIOD,
            second ->
                List.of(new Storage(1, 1000 * MB, second < 5 ? 10_000_000 : 300_000, 0, true)),
            choice -> {});
    assertThat(tries.get(0))
        .isEqualTo(new Try(5, new Choice(1, CompactionSchedule.FEW_ROWS, true)));
    assertThat(tries.get(tries.size() - 1).choice().mostRows()).isGreaterThan(300_000);
  }

  @Test
  void manyTablesShareABoundedTimeAndTheMostWastefulGoFirst() {
    List<Storage> tables =
        LongStream.rangeClosed(1, 2000)
            .mapToObj(oid -> new Storage(oid, 2 * MB + oid * 8192, 100, 50_000, false))
            .toList();
    List<Try> tries = play(300, second -> tables, schedule::compacted);
    assertThat(tries.get(0).choice().oid()).isEqualTo(2000);
    long share = Duration.ofMinutes(5).toNanos() / CompactionSchedule.TIME_SHARE;
    assertThat(tries.size() * TRY_NANOS).isBetween(share / 2, share);
  }

  @Test
  void failuresBecomeRare() {
    assertThat(play(3600, second -> small(second == 0 ? 60_000 : 0), schedule::failed))
        .hasSizeBetween(5, 9);
  }
}
