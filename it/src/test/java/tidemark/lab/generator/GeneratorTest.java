package tidemark.lab.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import tidemark.core.schema.Table;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.generator.Client.Change;
import tidemark.lab.generator.Client.Committed;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Scratch;
import tidemark.lab.workload.Workload;
import tidemark.node.base.config.ConfigException;

/** The generator's protocol, as a client sees it over a socket. */
class GeneratorTest {
  private static final long START = WorkloadLayout.FIRST_LSN;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path folder;

  /** Every batch of every built-in workload has ended within 4,000 transactions. */
  private static Workload small(String name) {
    Workload whole = name.equals("core") ? Workload.core(14) : Workload.load(name);
    return whole.withRate(1000).withSize(0.002).withTime(0.01);
  }

  @Test
  void theSeedDecidesTheLog() throws IOException {
    List<List<?>> logs = new ArrayList<>();
    for (long seed : new long[] {7, 7, 8}) {
      try (InProcessGenerator served =
          InProcessGenerator.start(
              folder.resolve("" + logs.size()), small("churn").withSeed(seed))) {
        logs.add(
            served.commit(300).stream().map(each -> List.of(each.end(), each.changes())).toList());
      }
    }
    assertThat(logs.get(0)).hasSize(300).isEqualTo(logs.get(1)).isNotEqualTo(logs.get(2));
  }

  @ParameterizedTest
  @FieldSource("tidemark.lab.workload.Workload#BUILT_IN")
  void aSnapshotAtAnyLsnIsTheFirstSnapshotWithTheStreamApplied(String name) throws IOException {
    try (InProcessGenerator served = InProcessGenerator.start(folder, small(name))) {
      List<Committed> log = served.commit(4000);
      assertThat(log.stream().mapToLong(each -> each.changes().size()).sum())
          .isEqualTo(served.source().counts().rows());
      for (Table table : Client.describe(served.uri()).catalog().tables()) {
        List<String> first = Client.copy(served.uri(), START, table.id());
        // One byte short of a commit's end is still without it.
        for (long lsn : new long[] {log.get(200).end() - 1, log.get(3999).end()}) {
          assertThat(Client.copy(served.uri(), lsn, table.id()).stream().sorted().toList())
              .isEqualTo(apply(table, first, log, lsn));
        }
      }
    }
  }

  @Test
  void replaysFromAnyLsnAndSendsOpenBatchesFromTheirBeginning() throws IOException {
    try (InProcessGenerator served = InProcessGenerator.start(folder, small("batch-trials"))) {
      List<Committed> log = served.commit(500);
      for (int seen = 25; seen < 500; seen += 50) {
        try (Client client = Client.stream(served.uri(), log.get(seen).end() - 1)) {
          assertThat(client.readThrough(log.get(499).end())).isEqualTo(log.subList(seen, 500));
        }
      }
    }
  }

  @Test
  void batchesOverlapRollBackAndAbort() throws IOException {
    try (InProcessGenerator served = InProcessGenerator.start(folder, small("batch-trials"));
        Client client = Client.stream(served.uri(), START)) {
      List<Committed> log = client.readThrough(served.source().buildBacklog(500).bits());

      assertThat(log.stream().filter(Committed::streamed).map(each -> each.changes().size()))
          .containsExactly(10_000, 2_000);
      assertThat(client.mostOpenAtOnce).isEqualTo(3);
      assertThat(client.abortedRows).isEqualTo(1_000 + 2_000);
    }
  }

  @Test
  void afterAKillItSendsTheSameAgainAndStillRefusesWhatWasReleased() throws IOException {
    try (Scratch scratch = Scratch.create("generator")) {
      String address = "127.0.0.1:" + scratch.reservePorts();
      String options = "generator --workload batch --rate 1000 --size 0.002 --time 0.02 --listen ";
      ChildProcess child =
          ChildProcess.java(
              scratch, "generator", "tidemark.lab.Lab", List.of((options + address).split(" ")));
      try (GeneratorSource source = GeneratorSource.connect("generator://" + address)) {
        String identity = Client.describe(source.uri()).identity();
        source.startLoad();
        await().atMost(TIMEOUT).until(() -> source.counts().committed() > 800);
        List<Committed> before;
        long end = source.end().bits();
        try (Client client = Client.stream(source.uri(), START)) {
          before = client.readThrough(end);
          client.release(before.get(400).end());
          await()
              .atMost(TIMEOUT)
              .until(scratch.folder().resolve("generator-data/checkpoint.json").toFile()::exists);
        }
        child.restart();

        long released = source.released().bits();
        assertThat(released).isEqualTo(before.get(400).end());
        assertThat(Client.describe(source.uri()).identity()).isEqualTo(identity);
        assertThatThrownBy(() -> Client.stream(source.uri(), released - 1))
            .hasMessageContaining("released");
        try (Client client = Client.stream(source.uri(), released)) {
          assertThat(client.readThrough(end))
              .anyMatch(Committed::streamed)
              .isEqualTo(before.subList(401, before.size()));
          assertThat(client.readThrough(source.stopLoad().bits()))
              .hasSize((int) source.counts().committed() - 401);
        }
      }
    }
  }

  @Test
  void refusesWhatIsReleasedOrNotYetWritten() throws IOException {
    try (InProcessGenerator served = InProcessGenerator.start(folder, small("bank"));
        Client client = Client.stream(served.uri(), START)) {
      long end = served.source().buildBacklog(10).bits();
      client.release(end);
      await().atMost(TIMEOUT).until(() -> Client.describe(served.uri()).released() == end);

      assertThatThrownBy(() -> Client.stream(served.uri(), end - 1))
          .hasMessageContaining("released");
      assertThatThrownBy(() -> Client.copy(served.uri(), end + 1, RowValues.FIRST_TABLE_ID))
          .hasMessageContaining("beyond");
      assertThatThrownBy(() -> Client.stream(served.uri(), end + 1)).hasMessageContaining("beyond");
      assertThatThrownBy(() -> Client.copy(served.uri(), end, 1)).hasMessageContaining("table 1");
    }
  }

  @Test
  void aNewStreamEndsThePreviousOne() throws IOException {
    try (InProcessGenerator served = InProcessGenerator.start(folder, small("bank"));
        Client first = Client.stream(served.uri(), START);
        Client second = Client.stream(served.uri(), START)) {
      long end = served.source().buildBacklog(10).bits();

      assertThat(second.readThrough(end)).hasSize(10);
      assertThatThrownBy(() -> first.readThrough(end)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void commitsCarryTheirScheduledTimeHoweverLateTheyAreRead() throws IOException {
    try (InProcessGenerator served = InProcessGenerator.start(folder, small("bank"))) {
      Map<Long, Long> reported = new HashMap<>();
      served.source().onCommit(reported::put);
      for (int run = 1; run <= 2; run++) {
        int earlier = reported.size();
        long began = LoadedSource.nowMicros();
        served.source().startLoad();
        await().atMost(TIMEOUT).until(() -> served.source().counts().committed() > earlier + 100);
        long end = served.source().stopLoad().bits();
        long ended = LoadedSource.nowMicros();

        try (Client client = Client.stream(served.uri(), START)) {
          List<Committed> log = client.readThrough(end);
          assertThat(log)
              .hasSize(reported.size())
              .allMatch(c -> reported.get(c.end()) == c.unixMicros());
          assertThat(log.subList(earlier, log.size()).stream().map(Committed::unixMicros).toList())
              .isSorted()
              .allMatch(time -> time >= began && time <= ended);
        }
      }
    }
  }

  @Test
  void keepalivesMoveTheEndWhenNothingCommits() throws IOException {
    String toml = "transactions.aborts = 1\n[[table]]\nname = 't'";
    try (InProcessGenerator served =
            InProcessGenerator.start(folder, Workload.parse("test", toml));
        Client client = Client.stream(served.uri(), START)) {
      served.source().startLoad();

      assertThat(client.readThrough(START + 10_000)).isEmpty();
    }
  }

  @Test
  void aFolderServesOneWorkloadAndOneProcess() {
    try (InProcessGenerator served = InProcessGenerator.start(folder, small("bank"))) {
      assertThatThrownBy(() -> InProcessGenerator.start(folder, small("bank")))
          .hasMessageContaining("another generator");
    }
    assertThatThrownBy(() -> InProcessGenerator.start(folder, small("quiet")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("another workload");
  }

  private static List<String> apply(
      Table table, List<String> first, List<Committed> log, long lsn) {
    int width = table.key().size();
    Map<List<String>, String> rows = new HashMap<>();
    first.forEach(row -> rows.put(List.of(row.split("\t")).subList(0, width), row));
    for (Committed transaction : log.stream().filter(each -> each.end() <= lsn).toList()) {
      for (Change change : transaction.changes()) {
        if (change.table() == table.id()) {
          List<String> key = change.values().subList(0, width);
          assertThat(rows.remove(key) == null).isEqualTo(change.operation() == 'I');
          if (change.operation() != 'D') {
            rows.put(key, String.join("\t", change.values()));
          }
        }
      }
    }
    return rows.values().stream().sorted().toList();
  }
}
