package tidemark.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.lab.fuzz.FindingException.Kind;
import tidemark.lab.fuzz.SourceState.Promise;
import tidemark.lab.fuzz.SourceState.SourceTable;

/** The fuzzer accepts the state at a read's LSN, and no other. */
class SourceHistoryTest {
  private final SourceHistory history = new SourceHistory(new FuzzCounts());

  /** Commits end within (10, 20], (30, 40] and (50, 60]. The last drops {@code b}. */
  @BeforeEach
  void recordThreeCommits() {
    commit(10, Map.of("a", table(1, "1"), "b", table(2, "1")));
    commit(30, Map.of("a", table(1, "1", "2"), "b", table(2, "1", "2")));
    commit(50, Map.of("a", table(1, "1", "2")));
  }

  @Test
  void betweenCommitsThereIsOneRightAnswer() {
    history.check(read(20, Map.of("a", rows("1"), "b", rows("1"))));
    history.check(read(30, Map.of("a", rows("1"), "b", rows("1"))));
    history.check(read(40, Map.of("a", rows("2", "1"), "b", rows("1", "2"))));

    assertFinds(Kind.WRONG_ANSWER, read(30, Map.of("a", rows("1", "2"), "b", rows("1", "2"))));
    assertFinds(Kind.WRONG_ANSWER, read(40, Map.of("a", rows("1"), "b", rows("1"))));
    assertFinds(Kind.WRONG_ANSWER, read(20, Map.of("a", rows("1", "1"), "b", rows("1"))));
  }

  @Test
  void withinACommitEitherStateWillDoButNoMixture() {
    history.check(read(35, Map.of("a", rows("1"), "b", rows("1"))));
    history.check(read(35, Map.of("a", rows("1", "2"), "b", rows("1", "2"))));

    assertFinds(Kind.WRONG_ANSWER, read(35, Map.of("a", rows("1", "2"), "b", rows("1"))));
  }

  @Test
  void columnNamesCount() {
    TableContent renamed = TableContent.of(List.of("other"), List.of(List.of("1")));

    assertFinds(Kind.WRONG_ANSWER, read(20, Map.of("a", renamed, "b", rows("1"))));
  }

  @Test
  void aTableIsMissingOrExtraUnlessItRefuses() {
    Map<String, TableContent> onlyA = Map.of("a", rows("1", "2"));
    history.check(new ReplicaRead(new Lsn(40), new Lsn(40), onlyA, Set.of("b"), Map.of(), true));

    assertFinds(Kind.MISSING_TABLE, read(40, onlyA));
    assertFinds(Kind.EXTRA_TABLE, read(60, Map.of("a", rows("1", "2"), "b", rows())));
  }

  @Test
  void aNameMayBeGoneOnceTheConsistentLsnHasPassedItsDrop() {
    Map<String, TableContent> onlyA = Map.of("a", rows("1", "2"));
    history.check(new ReplicaRead(new Lsn(40), new Lsn(60), onlyA, Set.of(), Map.of(), true));

    assertFinds(
        Kind.MISSING_TABLE,
        new ReplicaRead(new Lsn(40), new Lsn(50), onlyA, Set.of(), Map.of(), true));
  }

  @Test
  void oneStatementMayNotDenyATableThatExists() {
    Map<String, String> denied = Map.of("b", "does not exist");
    history.check(new ReplicaRead(new Lsn(40), new Lsn(60), Map.of(), Set.of(), denied, false));

    assertFinds(
        Kind.MISSING_TABLE,
        new ReplicaRead(new Lsn(40), new Lsn(50), Map.of(), Set.of(), denied, false));
  }

  @Test
  void whileNewPatternsTakeEffectAReadMustFitTheOldOrTheNew() {
    commit(70, Map.of("a", table(1, "1", "2"), "c", table(3, "3")));
    history.latestBeginsAtAnUnknownLsn();
    history.check(read(90, Map.of("a", rows("1", "2"))));
    history.check(read(90, Map.of("a", rows("1", "2"), "c", rows("3"))));
    assertFinds(Kind.MISSING_TABLE, read(90, Map.of()));
    assertFinds(Kind.WRONG_ANSWER, read(90, Map.of("a", rows("1"))));

    history.latestHasBegunBy(new Lsn(100));
    history.check(read(90, Map.of("a", rows("1", "2"))));
    assertFinds(Kind.MISSING_TABLE, read(100, Map.of("a", rows("1", "2"))));
  }

  @Test
  void aDroppedTableMayNotStayClosed() {
    ReplicaRead read =
        new ReplicaRead(new Lsn(60), new Lsn(60), Map.of(), Set.of("a", "b"), Map.of(), true);

    assertThat(history.wronglyClosed(read)).containsExactly("a", "b");
  }

  private void assertFinds(Kind kind, ReplicaRead read) {
    assertThatThrownBy(() -> history.check(read))
        .isInstanceOfSatisfying(FindingException.class, e -> assertThat(e.kind()).isEqualTo(kind));
  }

  private void commit(long before, Map<String, SourceTable> tables) {
    history.add(new SourceState(1, new Lsn(before), new Lsn(before + 10), tables));
  }

  private static SourceTable table(long oid, String... values) {
    return new SourceTable(oid, Promise.MUST_OPEN, Optional.of(rows(values)));
  }

  private static TableContent rows(String... values) {
    return TableContent.of(List.of("id"), Arrays.stream(values).map(List::of).toList());
  }

  private static ReplicaRead read(long lsn, Map<String, TableContent> answers) {
    return new ReplicaRead(new Lsn(lsn), new Lsn(lsn), answers, Set.of(), Map.of(), true);
  }
}
