package tidemark.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.node.base.config.ConfigException;

class WorkloadTest {
  @Test
  void everyMistakeIsReportedAtOnceWithItsLine() {
    String toml =
        """
        [rate]
        per-secnod = 5
        [[table]]
        name = "t"
        skew = "high"
        mix = { upsert = 1, insert = 1 }
        [[batch]]
        table = "missing"
        rows = 5
        outcome = "maybe"
        """;

    assertThatThrownBy(() -> Workload.parse("w.toml", toml))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(
            "w.toml, line 2: unknown key \"per-secnod\"",
            "per-second",
            "line 5: \"skew\" must be a number",
            "line 6: unknown key \"upsert\"",
            "line 8: \"table\" must be a table's name",
            "line 10: \"outcome\" must be one of [commit, abort]");
  }

  @Test
  void brokenTomlAndMissingFilesAreBadSettings() {
    assertThatThrownBy(() -> Workload.parse("w.toml", "seed = 1\nrate = = 2"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("line 2");
    assertThatThrownBy(() -> Workload.load("bnak"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("bank-uniform");
  }

  @Test
  void aBatchAsksForItsChannels() {
    assertThat(Workload.load("batch").plan(40))
        .isEqualTo(Map.of("public.accounts", "0-11", "public.statements", "0-11"));
    assertThat(Workload.load("batch").plan(4)).containsEntry("public.statements", "0-2");
    assertThat(Workload.load("bank").plan(40)).isEmpty();
  }

  @Test
  void readersComeFromTheFile() {
    String toml = "readers = { connections = 9, mix = { cross-table = 2 } }\n[[table]]\nname = 't'";
    Readers readers = Workload.parse("w.toml", toml).readers();

    assertThat(readers.connections()).isEqualTo(9);
    assertThat(readers.weight(ReadKind.CROSS_TABLE)).isEqualTo(2);
    assertThat(readers.weight(ReadKind.HOT)).isZero();
    assertThat(Workload.load("bank").readers()).isEqualTo(Readers.DEFAULT);
  }
}
