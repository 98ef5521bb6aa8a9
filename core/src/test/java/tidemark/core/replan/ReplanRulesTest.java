package tidemark.core.replan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.routing.RoutingPlanner;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.SiteHold;
import tidemark.core.schema.Table;

class ReplanRulesTest {
  private static final int BIGINT = 20;
  private static final int NUMERIC = 1700;

  /** Some tables have come since the last plan, and some keys have changed their type. */
  @Test
  void noSequenceOfReplansMovesARowToAnotherShard() {
    Map<String, Integer> sites = Map.of("two", 2, "three", 3, "whole", 1);
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int tables = random.nextInt(1, 30);
      RoutingPlan plan = new RoutingPlanner(12, 6, Map.of()).plan(draw(random, tables), Lsn.ZERO);
      for (int round = 0; round < 4; round++) {
        tables += random.nextInt(3);
        int buckets = 6 * random.nextInt(1, 4);
        RoutingPlan next =
            new RoutingPlanner(random.nextInt(buckets, 200), buckets, Map.of())
                .replan(draw(random, tables), plan, sites.values());

        assertThat(ReplanRules.ofChange(plan, next, Catalog.of(draw(random, tables)), sites))
            .as("seed %d", seed)
            .isEmpty();
        plan = next;
      }
    }
  }

  @Test
  void aTableThatHasBecomeHotGetsMoreChannels() {
    RoutingPlanner planner = new RoutingPlanner(40, 1, Map.of());
    List<Table> tables =
        new ArrayList<>(IntStream.range(0, 100).mapToObj(id -> table(id, BIGINT, 10)).toList());
    RoutingPlan old = planner.plan(tables, Lsn.ZERO);
    tables.set(7, table(7, BIGINT, 5000));

    assertThat(old.slicesOf(tables.get(7))).hasSize(5);
    assertThat(planner.replan(tables, old, List.of(1)).slicesOf(tables.get(7))).hasSize(40);
  }

  @Test
  void aPlanIsRefusedIfItMovesRowsOrLacksItsChannels() {
    Catalog catalog = Catalog.of(List.of(table(1, BIGINT, 0), table(2, BIGINT, 0)));
    RoutingPlan old = new RoutingPlan(Lsn.ZERO, 4, 2, Map.of(1, List.of(0, 1)));
    RoutingPlan next = new RoutingPlan(Lsn.ZERO, 2, 2, Map.of(1, List.of(1), 2, List.of(2, 3)));

    assertThat(ReplanRules.ofChange(old, next, catalog, Map.of("main", 2)))
        .extracting(Problem::message)
        .containsExactly(
            "the plan would move rows of public.t1 to another shard",
            "the plan for public.t2 needs more than 2 channels");
  }

  @Test
  void onlyAClosedTableWhoseChangesAreKeptOrAwaitedIsInTheWay() {
    ClosureReason forGood =
        ClosureReason.of(ClosureReason.Cause.UNSUPPORTED, "").withHold(SiteHold.NEVER);
    Catalog catalog =
        Catalog.of(IntStream.range(1, 5).mapToObj(id -> table(id, BIGINT, 0)).toList())
            .withClosed(
                Map.of(
                    1,
                    forGood,
                    2,
                    forGood.withToken(9),
                    3,
                    forGood.withIntact(true),
                    4,
                    forGood.withHold(SiteHold.ALWAYS)));
    RoutingPlan plan = new RoutingPlan(Lsn.ZERO, 4, 1, Map.of());

    assertThat(ReplanRules.ofChange(plan, plan, catalog, Map.of("main", 1)))
        .extracting(problem -> problem.message().substring(0, 15))
        .containsExactly("table public.t2", "table public.t3", "table public.t4");
  }

  @Test
  void aGroupIsTheLimitOnlyWhileHalfOfTheGroupsKeepUp() {
    RoutingPlan plan = new RoutingPlan(Lsn.ZERO, 40, 1, Map.of());

    assertThat(LimitingGroup.exists(plan, channel -> channel == 7 ? 1000 : 20)).isTrue();
    assertThat(LimitingGroup.exists(plan, channel -> channel < 25 ? 1000 : 20)).isFalse();
    assertThat(LimitingGroup.exists(plan, channel -> 0)).isFalse();
    assertThat(LimitingGroup.exists(new RoutingPlan(Lsn.ZERO, 4, 1, Map.of()), channel -> channel))
        .isFalse();
  }

  private static List<Table> draw(Random random, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            id -> table(id, random.nextBoolean() ? BIGINT : NUMERIC, 1L << random.nextInt(20)))
        .toList();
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
