package tidemark.core.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.Fixtures;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;

class FailureSearchTest {
  private static final int MOOD = 20_000;
  private static final int MOODS = 20_001;

  private final AtomicInteger trials = new AtomicInteger();

  @Test
  void onlyTheTablesAtFaultAreReducedAndNoFurtherThanNeeded() {
    ReducedCatalog found =
        search(
                tables(100),
                held ->
                    held.table(17).filter(table -> !table.isKeyless()).isPresent()
                        || held.table(60).isPresent())
            .orElseThrow();

    assertThat(found.reductions())
        .isEqualTo(
            Map.of(
                17, new ReducedCatalog.Reduction(StorageForm.STAND_IN, "no"),
                60, new ReducedCatalog.Reduction(StorageForm.ABSENT, "no")));
    assertThat(found.held().closed().keySet()).containsExactly(17, 60);
    assertThat(found.held().tables()).hasSize(99);
  }

  @Test
  void aTypeThatFailsTakesItsArrayAndItsUsersWithIt() {
    Table user = Fixtures.table(2).bare(List.of(new Table.Column(1, "m", MOODS, -1, "mood[]")));
    List<UserType> types =
        List.of(
            new UserType(MOOD, "mood", "CREATE", true, List.of("calm"), List.of()),
            new UserType(MOODS, "mood[]", "", false, List.of(), List.of(MOOD)));
    Catalog source = Catalog.EMPTY.with(List.of(Fixtures.table(1), user), List.of(), types);

    Catalog held = search(source, each -> each.types().contains(types.get(0))).orElseThrow().held();

    assertThat(held.types()).isEmpty();
    assertThat(held.closed().keySet()).containsExactly(2);
    assertThat(held.table(2).orElseThrow().columns().get(0).type()).isEqualTo("text");
  }

  @Test
  void aFailureThatIsNoTablesOwnClosesNone() {
    assertThat(search(tables(10), held -> true)).isEmpty();
  }

  @Test
  void aThousandFailingTablesTakeFewTrials() {
    ReducedCatalog found =
        search(tables(1000), held -> held.tables().stream().anyMatch(table -> !table.isKeyless()))
            .orElseThrow();

    assertThat(found.reductions()).hasSize(1000);
    assertThat(trials.get()).isLessThan(100);
  }

  private static Catalog tables(int count) {
    return Catalog.of(IntStream.rangeClosed(1, count).mapToObj(Fixtures::table).toList());
  }

  private Optional<ReducedCatalog> search(Catalog source, Predicate<Catalog> fails) {
    FailureSearch.Trial<RuntimeException> trial =
        target -> {
          trials.incrementAndGet();
          return Optional.of("no").filter(unused -> fails.test(target.held()));
        };
    return new FailureSearch<>(ReducedCatalog.of(source), trial)
        .run(Catalog.EMPTY, Set.copyOf(ReducedCatalog.relations(source)));
  }
}
