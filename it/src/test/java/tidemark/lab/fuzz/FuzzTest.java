package tidemark.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.RealTables;
import tidemark.lab.Cores;
import tidemark.lab.LabRun;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.Postgres;

/**
 * One short round of {@code tidemark fuzz} on a single server, and one on shards, each waiting and
 * not.
 */
@StartsEarly
@Cores(4)
class FuzzTest {
  private static final Path FINDINGS = Path.of("target", "fuzz-findings").toAbsolutePath();

  @Test
  void pastFindingsAreFixed() throws IOException, URISyntaxException {
    Path log = Path.of(FuzzTest.class.getResource("past-findings.log").toURI());
    try (LabRun run =
        LabRun.of(
            "fuzz --replay %s --timeout 200 --json --findings-dir %s".formatted(log, FINDINGS))) {
      assertThat(run.json().get("findings")).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 400, --continue", "3, 2, 200, --continue", "1, 1, 400, ''", "3, 2, 200, ''"})
  void randomDdlGivesNoFinding(int seed, int shards, int steps, String site) throws IOException {
    assertNoFinding(seed, shards, steps, site);
  }

  /** The fuzzer itself checks that the replica has that layout. */
  @ParameterizedTest
  @CsvSource({"1, --continue", "2, ''"})
  void norDoesItOnRealTables(int seed, String site) throws IOException {
    RealTables.assumeExtension(Postgres.Version.V15);
    RealTables.assumeExtension(Postgres.Version.V18);
    assertNoFinding(seed, 1, 400, "--layout tables " + site);
  }

  private static void assertNoFinding(int seed, int shards, int steps, String site)
      throws IOException {
    String command =
        "fuzz --seed %d --shards %d --steps %d --rounds 1 --seconds 200 --timeout 200 --json --findings-dir %s %s";
    try (LabRun run = LabRun.of(command.formatted(seed, shards, steps, FINDINGS, site).strip())) {
      JsonNode outcome = run.json();

      assertThat(outcome.get("findings")).isEmpty();
      assertThat(outcome.get("rounds_abandoned").asLong()).isZero();
      assertThat(outcome.get("reads_compared").asLong()).isPositive();
    }
  }
}
