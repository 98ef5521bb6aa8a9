package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.contents;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** The awkward parts of real databases, between versions, on one server and on shards. */
@StartsEarly
class AnyDataTest {
  private static final List<Script> SCRIPTS =
      Stream.of("keyless", "identities", "partitions", "generated", "keys", "large")
          .map(Script::read)
          .toList();

  /** More than the source decodes in memory, and more than capture holds. */
  private static final String BALLAST =
      "INSERT INTO public.ballast SELECT repeat('x', 1000) FROM generate_series(1, 10000)";

  private record Script(String name, String beginning, List<String> steps) {
    static Script read(String name) {
      List<String> parts = List.of(Schemas.script("data/" + name + ".sql").split("(?=-- then )"));
      return new Script(name, parts.get(0), parts.subList(1, parts.size()));
    }

    String in(String telling, String statements) {
      return "SET search_path = %s_%s, public; %s".formatted(telling, name, statements);
    }
  }

  /**
   * A script in {@code data/} creates its tables before Tidemark starts; each "then" in it begins
   * one transaction. It is run three times, in three schemas, since a change takes a different path
   * when it is batched with others or is streamed.
   */
  @SideBySide
  @ParameterizedTest
  @EnumSource
  void theReplicaHoldsWhatTheSourceHolds(Pairing pairing) throws SQLException {
    // A server of its own, since a transaction is held open.
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = withAllScripts(server);
      try (Pairing.Running running = pairing.start(source, pairing::withItsDecoder)) {
        running.replication().assertSame();
        tellStepwise(running.replication());
        tellBatched(running.replication());
        tellStreamed(running, pairing.hasPhysicalDecoder());
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"V15, V18", "V18, V15"})
  void soDoRealTables(Postgres.Version from, Postgres.Version to) throws SQLException {
    try (Postgres server = Servers.small(from);
        RealTables site = RealTables.of(withAllScripts(server), to, cluster -> cluster)) {
      site.replication().assertSame();
      tellStepwise(site.replication());
      tellBatched(site.replication());
      tellStreamed(site.running(), true);
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW_SHARDS", "NEW_TO_OLD"})
  void theTrapsOfLogicalDecodingAreAvoided(Pairing pairing) throws SQLException {
    DecodingTraps.runAll(pairing);
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void theFourSumsOfPgbenchAreEqualInEveryRead(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    Pgbench.initialize(source);
    // The clients are at work while the history gets its replica identity, and during the initial
    // sync.
    try (Pgbench pgbench = new Pgbench(source);
        Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.catchUp();
      pgbench.audit(replication.replica());
      replication.run().kill();
      replication.run().restart();
      pgbench.audit(replication.replica());
      pgbench.stop();
      replication.assertSame();
    }
  }

  private static Database withAllScripts(Postgres server) {
    Database source = server.createDatabase("source");
    source.execute("CREATE TABLE ballast (filler text)");
    for (Script script : SCRIPTS) {
      for (String telling : List.of("stepwise", "batched", "streamed")) {
        source.execute(
            "CREATE SCHEMA " + telling + "_" + script.name(),
            script.in(telling, script.beginning()));
      }
    }
    return source;
  }

  private static void tellStepwise(Replication replication) {
    Database source = replication.source();
    for (Script script : SCRIPTS) {
      String schema = "stepwise_" + script.name();
      for (String step : script.steps()) {
        source.execute(script.in("stepwise", "BEGIN; " + step + "; COMMIT"));
        replication.catchUp();
        assertThat(contents(replication.replica(), source, schema))
            .as(step)
            .isEqualTo(contents(source, source, schema));
      }
    }
  }

  /** While Tidemark is paused the transactions pile up, and are then applied together. */
  private static void tellBatched(Replication replication) {
    replication.run().pause();
    replication
        .source()
        .execute(steps("batched").map("BEGIN; %s; COMMIT"::formatted).toArray(String[]::new));
    replication.run().resume();
    replication.assertSame();
  }

  /**
   * All the scripts in one transaction, which is staged on the replica. A walsender sends it only
   * at its commit.
   */
  private static void tellStreamed(Pairing.Running running, boolean awaitsStaged)
      throws SQLException {
    Replication replication = running.replication();
    try (Connection connection = replication.source().connect();
        Statement open = connection.createStatement()) {
      open.execute("BEGIN");
      for (String step : steps("streamed").toList()) {
        open.execute(step);
      }
      open.execute(BALLAST + "; " + BALLAST);
      replication.assertSame();
      if (awaitsStaged) {
        running.awaitStaged();
      }
      open.execute("COMMIT");
    }
    replication.assertSame();
  }

  private static Stream<String> steps(String telling) {
    return SCRIPTS.stream()
        .flatMap(script -> script.steps().stream().map(step -> script.in(telling, step)));
  }
}
