package tidemark.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import tidemark.lab.Cores;
import tidemark.lab.LabRun;
import tidemark.lab.StartsEarly;
import tidemark.node.Json;

/** The bench on the workload {@code core}. */
@StartsEarly
@Cores(4)
class CoreBenchTest {
  private static final String TINY =
      "bench --json --workload core --tables 14 --seed 5 --rate 100 --warm-up 0 --backlog 600 --channels 4 --size 0.001 --cluster run";

  /**
   * A day has 300 transactions, so partitions roll and tables migrate, live and in the backlog. The
   * batch is timed by asking {@code run} for its status.
   */
  @Test
  void tidemarkAndItsPeersShowNoWrongRead() throws IOException {
    try (LabRun bench =
        LabRun.of(
            TINY
                + " --source postgres --time 0.1 --seconds 1 --batch 2000 --peers native,physical")) {
      JsonNode report = bench.json();
      assertThat(report.at("/setup/tables").asInt()).isEqualTo(14);
      assertThat(report.get("results")).hasSize(3).allSatisfy(CoreBenchTest::assertComplete);
      assertThat(report.at("/results/tidemark/lag/batch/queued_ms").asDouble()).isPositive();
    }
  }

  @Test
  void theBankDayRunsFromPostgresWithItsReadersAndItsStall() throws IOException {
    try (LabRun bench =
        LabRun.of(
            TINY
                + " --day --source postgres --seconds 3 --batch 0 --readers 2,1,1 --pin --stall 1")) {
      JsonNode result = bench.json().at("/results/tidemark");
      assertThat(result.get("violations").asInt(-1)).as("%s", result).isZero();
      assertThat(result.at("/lag/reports/scans").asLong()).isPositive();
      assertThat(result.at("/lag/samples")).isNotEmpty();
    }
  }

  @Test
  void theGeneratorSendsItWithItsBatch() throws IOException {
    try (LabRun bench =
        LabRun.of(TINY + " --seconds 4 --time 0.1 --batch 2000 --phases lag,drain,queued")) {
      JsonNode result = bench.json().at("/results/tidemark");
      assertComplete(result);
      assertThat(result.at("/queued/transactions").asInt()).isEqualTo(600);
    }
  }

  /** No replicator drains a million rows in a second, starting up included. */
  @Test
  void aReplicaThatDoesNotCatchUpGetsAReportAndFails() throws IOException {
    try (LabRun bench =
        LabRun.of(
            TINY.replace("--backlog 600", "--backlog 200000") + " --phases drain --catch-up 1")) {
      assertThat(bench.process().awaitExit(LabRun.TIMEOUT)).as(bench.process()::log).isOne();
      String last = bench.process().log().lines().reduce("", (before, line) -> line);
      JsonNode result = Json.read(last, JsonNode.class).at("/results/tidemark");
      assertThat(result.has("drain")).isFalse();
      assertThat(result.get("violation_details"))
          .extracting(each -> each.get("kind").asText())
          .containsExactly("NEVER_CAUGHT_UP");
    }
  }

  private static void assertComplete(JsonNode result) {
    assertThat(result.get("violations").asInt(-1)).as("%s", result).isZero();
    assertThat(result.get("reads_checked").asLong()).isPositive();
    assertThat(result.at("/lag/never_seen").asInt(-1)).isZero();
    assertThat(result.at("/drain/rows_per_second").asDouble()).isPositive();
  }
}
