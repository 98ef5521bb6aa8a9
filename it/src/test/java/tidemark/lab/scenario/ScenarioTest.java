package tidemark.lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.parallel.Isolated;
import tidemark.core.log.Lsn;

@Isolated
class ScenarioTest {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final long SEED = Long.getLong("scenario.seed", 1);
  private static final String ONLY = System.getProperty("scenario.only", ".*");

  /** A small run mostly waits, so even two cores have room for two, or for one with shards. */
  private static final int AT_ONCE = Math.max(2, CORES / 2);

  private static final ExecutorService RUNS = Executors.newFixedThreadPool(AT_ONCE);
  private static final Semaphore ROOM = new Semaphore(AT_ONCE, true);

  private record Played(ScenarioReport report, String output) {}

  @AfterAll
  static void endRuns() {
    RUNS.shutdownNow();
  }

  /** A big machine plays every variant from both sources; a small one takes them in turn. */
  @TestFactory
  List<DynamicTest> everyVariantKeepsThePromises() {
    List<DynamicTest> tests = new ArrayList<>();
    int turn = 0;
    // The longest come last in the list, and should start first.
    for (Scenario scenario :
        Stream.of(Scenario.values()).sorted(Comparator.reverseOrder()).toList()) {
      for (Variant variant : scenario.combinedRuns()) {
        List<ScenarioSource.Kind> sources = variant.sources().stream().sorted().toList();
        for (ScenarioSource.Kind source :
            CORES >= 16 && scenario != Scenario.FAILOVER
                ? sources
                : List.of(sources.get(turn++ % sources.size()))) {
          if (!(scenario + "/" + variant.name()).matches(ONLY)) {
            continue;
          }
          var run =
              CompletableFuture.supplyAsync(() -> playInTurn(scenario, variant, source), RUNS);
          tests.add(
              dynamicTest(
                  "%s/%s from %s".formatted(scenario, variant.name(), source),
                  () -> assertThat(run.join().report().passed()).as(run.join().output()).isTrue()));
        }
      }
    }
    return tests;
  }

  @Test
  void aRunFailsWhenTheReplicaIsWrongOrDoesNotWait() {
    Variant sabotage =
        new Variant(
            "sabotage",
            needs -> needs,
            run -> {
              String postings = run.servers().storageOf("postings");
              run.awaitLsn(run.source().end());
              run.servers().replica().execute("UPDATE " + postings + " SET amount = amount + 1");
              Lsn before = run.source().end();
              run.await("more commits", () -> !before.covers(run.consistent()));
              run.expectWaiting("no fault", before);
            });

    ScenarioReport report = play(Scenario.STALL, sabotage, ScenarioSource.Kind.GENERATOR).report();

    assertThat(report.passed()).isFalse();
    assertThat(report.findings())
        .filteredOn(Finding::failsTheRun)
        .extracting(Finding::name)
        .containsExactly(
            "no fault: P4, the consistent LSN waits",
            "P1-P3, every read is whole, exact and never goes back");
  }

  private static Played playInTurn(Scenario scenario, Variant variant, ScenarioSource.Kind source) {
    int share = scenario == Scenario.FAILOVER && CORES < 4 ? 2 : 1;
    ROOM.acquireUninterruptibly(share);
    try {
      long began = System.nanoTime();
      Played played = play(scenario, variant, source);
      // On a small machine, nothing else would be heard for a long time.
      System.out.printf(
          "%s, in %.0f s%n", played.report().verdict(), (double) (System.nanoTime() - began) / 1e9);
      System.out.print(played.report().passed() ? "" : played.output());
      return played;
    } finally {
      ROOM.release(share);
    }
  }

  private static Played play(Scenario scenario, Variant variant, ScenarioSource.Kind source) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Scenario.Choices choices = new Scenario.Choices(source, Scale.of(Scale.Size.SMALL), SEED);
    ScenarioReport report = scenario.play(variant, choices, new PrintStream(output, true, UTF_8));
    return new Played(report, output.toString(UTF_8));
  }
}
