package tidemark.lab.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.Checker;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.GeneratorProcess;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.workload.Workload;

/** Tidemark itself between the generator and the checker. */
class ReplicatedTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void churnIsReplicatedThroughAKillOfTheGenerator() {
    replicate(
        Workload.load("churn").withRate(300).withSize(0.1),
        (generator, checker) -> {
          generator.source().startLoad();
          await().atMost(TIMEOUT).until(() -> generator.source().counts().committed() > 500);
          generator.process().restart();
          Lsn atRestart = generator.source().end();
          assertThat(checker.awaitLsn(atRestart, TIMEOUT)).isTrue();
          return generator.source().stopLoad();
        });
  }

  @Test
  void aRolledBackSavepointLargerThanAWorkersBatchIsPassedOver() {
    String toml =
        """
        table = [{ name = "wide", width = 1000 }]
        batch = [{ table = "wide", rows = 100, rolled-back-rows = 40_000, channels = 1 }]
        """;
    replicate(
        Workload.parse("test", toml), (generator, checker) -> generator.source().buildBacklog(10));
  }

  private static void replicate(
      Workload workload, BiFunction<GeneratorProcess, Checker, Lsn> load) {
    try (Postgres postgres = Postgres.start();
        GeneratorProcess generator = GeneratorProcess.start(workload)) {
      GeneratorSource source = generator.source();
      Database replica = postgres.createDatabase("replica");
      try (LocalCluster cluster =
              LocalCluster.between(source.uri(), replica)
                  .shape(ClusterShape.RUN)
                  .channels(8)
                  .plan(source.plan(8))
                  .start();
          Checker checker = Checker.start(replica.uri(), source.oracle(), workload.readers())) {
        cluster.awaitReadable(TIMEOUT);
        CheckReport report = checker.finish(load.apply(generator, checker), TIMEOUT);

        assertThat(report.details()).as(cluster::logTails).isEmpty();
        assertThat(report.readsChecked()).isPositive();
      }
    }
  }
}
