package tidemark.core.versions.collect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.versions.collect.AnalyzeSchedule.Candidate;
import tidemark.core.versions.collect.UndoSchedule.Undo;

class SchedulesTest {
  private static List<Undo> quiet(int tables) {
    return new ArrayList<>(
        IntStream.range(0, tables).mapToObj(id -> new Undo(id, 5, 5, 0)).toList());
  }

  @Test
  void aFewTablesAreAllCollectedAtOnce() {
    assertThat(new UndoSchedule().choose(quiet(3), 3)).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void manyTablesTakeTurnsAndNoneWaitsLong() {
    UndoSchedule schedule = new UndoSchedule();
    Map<Integer, Integer> collectedIn = new HashMap<>();
    for (int pass = 1; pass <= 3 * UndoSchedule.LONGEST_WAIT; pass++) {
      Set<Integer> chosen = schedule.choose(quiet(2000), 2000);
      assertThat(chosen).hasSizeLessThan(20);
      for (int table : chosen) {
        assertThat(pass - collectedIn.getOrDefault(table, 0))
            .isLessThanOrEqualTo(UndoSchedule.LONGEST_WAIT);
        collectedIn.put(table, pass);
      }
    }
    assertThat(collectedIn).hasSize(2000);
  }

  @Test
  void aTableThatHasGrownOrIsLargeDoesNotWaitItsTurn() {
    List<Undo> candidates = quiet(500);
    candidates.add(new Undo(500, UndoSchedule.GROWTH, UndoSchedule.GROWTH, 0));
    candidates.add(new Undo(501, 1_000_000, 0, 0));
    assertThat(new UndoSchedule().choose(candidates, 502)).contains(500, 501).doesNotContain(499);
  }

  @Test
  void theMostChangedTablesAreAnalyzedFirstAndUnchangedOnesNever() {
    List<Candidate> tables =
        List.of(
            new Candidate(1, 1_000_000, 90_000),
            new Candidate(2, 1_000_000, 200_000),
            new Candidate(3, 0, 5000),
            new Candidate(4, 0, 50));
    assertThat(new AnalyzeSchedule().choose(tables, -7)).containsExactly(3, 2);
  }

  @Test
  void analyzingIsBoundedInNumberAndTime() {
    AnalyzeSchedule schedule = new AnalyzeSchedule();
    List<Candidate> due = IntStream.range(0, 750).mapToObj(id -> new Candidate(id, 0, 99)).toList();
    assertThat(schedule.choose(due, 0)).hasSize(AnalyzeSchedule.MOST_IN_A_PASS);
    schedule.analyzed(0, 100);
    assertThat(schedule.choose(due, 999)).isEmpty();
    assertThat(schedule.choose(due, 1000)).isNotEmpty();
  }
}
