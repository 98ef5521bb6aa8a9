package tidemark.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;

class RoutingPlannerTest {
  private static final int BIGINT = 20;
  private static final int NUMERIC = 1700;

  @Test
  void tablesGetChannelsOfTheirOwnAndTheBusiestGetsMost() {
    RoutingPlan plan =
        plan(40, Map.of(), table(1, BIGINT, 9000), table(2, BIGINT, 1000), table(3, BIGINT, 0));

    assertThat(plan.slices().values().stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 40).boxed().toList());
    assertThat(plan.slices().get(1)).hasSizeGreaterThan(2 * plan.slices().get(2).size());
    assertThat(plan.slices().get(3)).hasSizeGreaterThan(1);
  }

  @Test
  void moreTablesThanChannelsShareThem() {
    Table[] tables =
        IntStream.rangeClosed(1, 50).mapToObj(id -> table(id, BIGINT, id)).toArray(Table[]::new);

    assertThat(plan(3, Map.of(), tables).slices().values())
        .hasSize(50)
        .allSatisfy(slices -> assertThat(slices).containsExactlyInAnyOrder(0, 1, 2));
  }

  @Test
  void eachOfManyTablesStaysInOneGroupUnlessItIsBusy() {
    Table[] tables =
        IntStream.rangeClosed(1, 401)
            .mapToObj(id -> table(id, BIGINT, id == 1 ? 9000 : 0))
            .toArray(Table[]::new);
    RoutingPlan plan = plan(40, Map.of(), tables);

    assertThat(plan.slices().remove(1)).hasSize(40);
    assertThat(
            plan.slices().values().stream()
                .collect(
                    Collectors.groupingBy(
                        slices -> slices.stream().map(plan::groupOf).toList(),
                        Collectors.counting())))
        .hasSize(8)
        .allSatisfy(
            (groups, count) -> {
              assertThat(groups).hasSize(5).containsOnly(groups.get(0));
              assertThat(count).isEqualTo(50);
            });
  }

  @Test
  void anOverrideIsFollowedAndTheOthersTakeWhatIsLeft() {
    RoutingPlan plan =
        plan(4, Map.of("public.t1", List.of(0, 2)), table(1, BIGINT, 0), table(2, BIGINT, 0));

    assertThat(plan.slices()).isEqualTo(Map.of(1, List.of(0, 2), 2, List.of(1, 3)));
  }

  @Test
  void aKeyThatCanBeSpelledInTwoWaysIsNeverSliced() {
    assertThat(plan(8, Map.of(), table(1, NUMERIC, 9000)).slices().get(1)).hasSize(1);
  }

  @Test
  void everyOverrideThatCannotBeFollowedIsReported() {
    RoutingPlanner planner =
        new RoutingPlanner(4, 1, Map.of("public.t1", List.of(0, 1), "t9", List.of(2)));

    assertThat(planner.problems(List.of(table(1, NUMERIC, 0))))
        .extracting(Problem::message)
        .containsExactlyInAnyOrder(
            "cannot split table public.t1", "the plan names the unknown table t9");
  }

  @Test
  void aNewTableMovesOnlyTheUnslicedOnesToAnotherShard() {
    Table sliced = table(2, BIGINT, 0);
    Table unsliced = table(3, NUMERIC, 0);
    RoutingPlanner planner = new RoutingPlanner(16, 2, Map.of());
    RoutingPlan before = planner.plan(List.of(sliced, unsliced), Lsn.ZERO);
    RoutingPlan after = planner.plan(List.of(table(1, BIGINT, 9000), sliced, unsliced), Lsn.ZERO);

    assertThat(after.slicesOf(sliced)).isNotEqualTo(before.slicesOf(sliced));
    assertThat(before.placesAlike(after, sliced, 2)).isTrue();
    assertThat(before.placesAlike(after, unsliced, 2)).isFalse();
    assertThat(before.placesAlike(after, unsliced, 1)).isTrue();
  }

  private static RoutingPlan plan(
      int channels, Map<String, List<Integer>> overrides, Table... tables) {
    return new RoutingPlanner(channels, 1, overrides).plan(List.of(tables), Lsn.ZERO);
  }

  private static Table table(int id, int keyType, long writes) {
    return new Table(
        id,
        "public",
        "t" + id,
        List.of(new Table.Column(1, "id", keyType, -1, "")),
        List.of(Table.KeyColumn.at(0)),
        List.of(),
        List.of(),
        writes);
  }
}
