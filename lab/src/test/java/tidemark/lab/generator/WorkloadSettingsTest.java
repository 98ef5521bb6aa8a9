package tidemark.lab.generator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.ByteWriter;
import tidemark.lab.generator.Changes.Operation;
import tidemark.lab.workload.Workload;

/** Each setting of a workload file shows in the log. */
class WorkloadSettingsTest {
  private static final String TABLE = "\n[[table]]\nname = 't'\n";
  private static final String UPDATED = TABLE + "mix = { update = 1 }\npreloaded = 10_000\n";

  private record Row(int table, Operation operation, long key) {}

  private record Transaction(double second, List<Row> rows) {}

  @Test
  void theBankHasItsRateAndItsTransfers() {
    List<Transaction> log = play(Workload.load("bank"), 2);

    assertThat(log.size()).isCloseTo(50_000, withinPercentage(2));
    assertThat(log.stream().map(each -> each.rows().stream().map(Row::table).toList()).distinct())
        .containsExactlyInAnyOrder(List.of(0, 0, 1, 1), List.of(0, 0, 1, 1, 2));
    assertThat((double) rows(log).count() / log.size()).isCloseTo(4.8, within(0.01));
  }

  @Test
  void phasesShapeTheRate() {
    String toml =
        """
        [rate]
        even = true
        repeat = true
        phase = [
          { shape = "ramp", seconds = 2, level = 0, to = 4 },
          { shape = "silence", seconds = 1 },
          { shape = "burst", seconds = 2, level = 1, peak = 5, period = 2, width = 0.5 },
          { shape = "wave", seconds = 4, level = 1, peak = 3, period = 4 },
          { seconds = 1, level = 0.5 },
        ]
        """;
    List<Transaction> log = play(toml + TABLE, 11);

    int[] wanted = {1000, 3000, 0, 1000, 3000, 1363, 2637, 2637, 1363, 500, 1000};
    for (int second = 0; second < wanted.length; second++) {
      assertThat(during(log, second).size())
          .as("second " + second)
          .isCloseTo(wanted[second], within(5));
    }
  }

  @Test
  void arrivalsAreIrregularUnlessEven() {
    assertThat(longestGap(play(TABLE, 2))).isGreaterThan(0.004);
    assertThat(longestGap(play("rate.even = true" + TABLE, 2))).isCloseTo(0.001, within(1e-6));
  }

  @Test
  void weightsShareTheRowsAndZeroIsNever() {
    String toml =
        "table = [{name = 'a', weight = 0}, {name = 'b', weight = 9}, {name = 'c'},"
            + " {name = 'd', weight = 0}]";
    List<Transaction> log = play(toml, 10);

    assertThat(rows(log).map(Row::table).distinct()).containsExactlyInAnyOrder(1, 2);
    assertThat(share(log, row -> row.table() == 2)).isCloseTo(0.1, within(0.01));
  }

  @Test
  void rowsAndTablesPerTransactionKeepToTheirSpans() {
    String toml = "transactions = { rows = [5, 9], tables = [2, 3] }" + TABLE + "copies = 10";
    List<Transaction> log = play(toml, 2);

    assertThat(log.stream().map(each -> each.rows().size()).distinct()).containsOnly(5, 6, 7, 8, 9);
    assertThat(log.stream().map(each -> each.rows().stream().map(Row::table).distinct().count()))
        .containsOnly(2L, 3L);
    assertThat(rows(log).map(Row::table).distinct()).hasSize(10);
  }

  @Test
  void skewAndHotKeysConcentrateUpdates() {
    assertThat(topShare(play(UPDATED, 20), 10)).isLessThan(0.01);
    assertThat(topShare(play(UPDATED + "skew = 1", 20), 10)).isCloseTo(0.26, within(0.02));
    assertThat(topShare(play(UPDATED + "hot-keys = 10\nhot-share = 0.5", 20), 10))
        .isCloseTo(0.5, within(0.02));
  }

  @Test
  void driftMovesTheHotKeys() {
    String hot = UPDATED + "hot-keys = 5\nhot-share = 1\n";
    List<Transaction> still = play(hot, 3);
    List<Transaction> drifting = play(hot + "drift = 10", 3);

    assertThat(keys(during(still, 0))).hasSameElementsAs(keys(during(still, 2)));
    assertThat(keys(during(drifting, 0))).doesNotContainAnyElementsOf(keys(during(drifting, 2)));
  }

  @Test
  void recencySendsUpdatesToTheNewestKeys() {
    String toml =
        "mix = { insert = 1, update = 1 }\npreloaded = 100\nrecency = 0.7\nrecent-keys = 5";
    long newest = 0;
    double updates = 0;
    int recent = 0;
    for (Row row : rows(play(TABLE + toml, 10)).toList()) {
      if (row.operation() == Operation.INSERT) {
        newest = row.key();
      } else {
        updates++;
        recent += row.key() >= 100 && row.key() > newest - 5 ? 1 : 0;
      }
    }
    assertThat(recent / updates).isCloseTo(0.7, within(0.03));
  }

  @Test
  void theMixIsMetAndDeletesBeginWithExpiringKeys() {
    String toml = "mix = { insert = 2, update = 5, delete = 3 }\npreloaded = 10\nexpiring = 5000";
    List<Transaction> log = play(TABLE + toml, 10);

    assertThat(share(log, row -> row.operation() == Operation.INSERT)).isCloseTo(0.2, within(0.02));
    assertThat(share(log, row -> row.operation() == Operation.DELETE)).isCloseTo(0.3, within(0.02));
    assertThat(rows(log).filter(row -> row.operation() == Operation.DELETE).map(Row::key))
        .startsWith(10L, 11L, 12L);
  }

  @Test
  void deletedKeysComeBackWhenReused() {
    List<Transaction> log = play(TABLE + "mix = { insert = 1, delete = 1 }\nreuse-after = 50", 2);

    assertThat(keys(log)).hasSize(50);
    assertThat(rows(log).filter(new Row(0, Operation.INSERT, 0)::equals)).hasSizeGreaterThan(5);
  }

  @Test
  void keysRepeatWithinATransactionInEveryWay() {
    List<Transaction> plain = play("transactions.rows = 3" + TABLE, 2);
    List<Transaction> log = play("transactions = { rows = 3, repeated-keys = 1 }" + TABLE, 2);

    assertThat(plain).allMatch(each -> keys(List.of(each)).size() == 3);
    assertThat(log).allMatch(each -> keys(List.of(each)).size() == 1);
    assertThat(log.stream().map(each -> each.rows().stream().map(Row::operation).toList()))
        .contains(
            List.of(Operation.INSERT, Operation.UPDATE, Operation.UPDATE),
            List.of(Operation.INSERT, Operation.UPDATE, Operation.DELETE),
            List.of(Operation.INSERT, Operation.DELETE, Operation.INSERT));
  }

  @Test
  void abortsCommitNothing() {
    assertThat(play("transactions.aborts = 0.25" + TABLE, 10).size())
        .isCloseTo(7500, withinPercentage(3));
  }

  @Test
  void textIsAsWideAsAsked() {
    RowValues rows =
        WorkloadLayout.of(Workload.parse("test", TABLE + "width = [100, 103]")).rows().get(0);
    List<Integer> widths = new ArrayList<>();
    for (int key = 0; key < 100; key++) {
      ByteWriter value = new ByteWriter(256);
      rows.writeValue(value, key, 0, 2);
      widths.add(value.size());
    }
    assertThat(widths).containsOnly(100, 101, 102, 103);
  }

  @Test
  void aBatchCommitsOnTimeWithItsMixAndSharesKeysWithOrdinaryTraffic() {
    List<Transaction> log = play(Workload.load("batch").withRate(100).withSize(0.01), 31);
    List<Transaction> batch = log.stream().filter(each -> each.rows().size() > 5).toList();

    assertThat(batch).singleElement().extracting(each -> each.rows().size()).isEqualTo(50_000);
    assertThat(batch.get(0).second()).isCloseTo(30, within(1e-6));
    assertThat(share(batch, row -> row.operation() == Operation.INSERT))
        .isCloseTo(0.4, within(0.01));
    assertThat(share(batch, row -> row.operation() == Operation.DELETE))
        .isCloseTo(0.1, within(0.01));
    assertThat(rows(batch).filter(row -> row.table() == 0))
        .hasSize(100)
        .containsAnyElementsOf(rows(during(log, 29)).toList());
  }

  private static List<Transaction> play(String toml, double seconds) {
    return play(Workload.parse("test", toml), seconds);
  }

  private static List<Transaction> play(Workload workload, double seconds) {
    LogCursor cursor = LogCursor.atStart(WorkloadLayout.of(workload));
    List<Transaction> log = new ArrayList<>();
    while (cursor.next().time() < seconds * 1e9) {
      Transaction transaction = new Transaction(cursor.next().time() / 1e9, new ArrayList<>());
      cursor.take(
          (table, operation, key, stamp) -> transaction.rows().add(new Row(table, operation, key)));
      if (!transaction.rows().isEmpty()) {
        log.add(transaction);
      }
    }
    return log;
  }

  private static List<Transaction> during(List<Transaction> log, int second) {
    return log.stream().filter(each -> (int) each.second() == second).toList();
  }

  private static Stream<Row> rows(List<Transaction> log) {
    return log.stream().flatMap(each -> each.rows().stream());
  }

  private static List<Long> keys(List<Transaction> log) {
    return rows(log).map(Row::key).distinct().toList();
  }

  private static double share(List<Transaction> log, Predicate<Row> which) {
    return (double) rows(log).filter(which).count() / rows(log).count();
  }

  private static double topShare(List<Transaction> log, int keys) {
    Map<Long, Long> writes = rows(log).collect(groupingBy(Row::key, counting()));
    Stream<Long> top = writes.values().stream().sorted(Comparator.reverseOrder()).limit(keys);
    return top.mapToDouble(count -> count).sum() / rows(log).count();
  }

  private static double longestGap(List<Transaction> log) {
    return IntStream.range(1, log.size())
        .mapToDouble(i -> log.get(i).second() - log.get(i - 1).second())
        .max()
        .orElseThrow();
  }
}
