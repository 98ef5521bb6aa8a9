package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.awaitDefinitions;
import static tidemark.it.promotion.Promotions.awaitStored;
import static tidemark.it.promotion.Promotions.promote;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.command.promote.Promotion;
import tidemark.node.command.promote.PromotionHooks;
import tidemark.node.command.promote.PromotionReport;
import tidemark.node.command.promote.PromotionRequest;

/** A copy that is filled anew keeps its former state, for the loss of the source in the middle. */
class FormerStateTest {
  private static final String SCHEMA =
      """
      CREATE TYPE side AS ENUM ('debit', 'credit');
      CREATE TABLE postings (k serial PRIMARY KEY, s side NOT NULL, note text);
      INSERT INTO postings (s, note) SELECT 'debit', 'note ' || k FROM generate_series(1, 200) k;
      CREATE TABLE holds (k int PRIMARY KEY, v int); INSERT INTO holds SELECT k, 1 FROM generate_series(1, 200) k;
      CREATE TABLE counter (k int PRIMARY KEY, v int); INSERT INTO counter VALUES (1, 0)
      """;

  /** Holds a sync up where it builds the indexes, which is after it has loaded the rows. */
  static final String HOLD_UP_SYNC =
      """
      CREATE FUNCTION public.hold_up() RETURNS event_trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF current_setting('application_name') = 'tidemark load' THEN
          PERFORM pg_sleep(3600);
        END IF;
      END $$;
      CREATE EVENT TRIGGER hold_up ON ddl_command_start WHEN TAG IN ('CREATE INDEX') EXECUTE FUNCTION public.hold_up();
      ALTER EVENT TRIGGER hold_up ENABLE ALWAYS
      """;

  private static final String FAIL_RESTORING =
      """
      CREATE FUNCTION public.fail() RETURNS event_trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF current_query() ~ 'CREATE TYPE tidemark_data.write_holds' THEN
          RAISE 'half way';
        END IF;
      END $$;
      CREATE EVENT TRIGGER fail ON ddl_command_start EXECUTE FUNCTION public.fail();
      ALTER EVENT TRIGGER fail ENABLE ALWAYS
      """;

  static final String REQUEST = "UPDATE tidemark_data.full_resync SET requested = true";

  static final String HELD_UP =
      "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep' AND application_name = 'tidemark load'";

  private static final String RETIRED =
      "SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark_retired_[0-9]'";

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void aResyncOfAllThatCannotFinishIsPromotedAsItWasBefore(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Map<String, String> plan = Map.of("public.counter", "0", "public.holds", "2-7");
      try (Pairing.Running running = pairing.start(source, cluster -> cluster.plan(plan))) {
        Replication replication = running.replication();
        Database replica = replication.replica();
        Database first = running.copies().get(0);
        replication.catchUp();
        awaitDefinitions(replication, first);
        replication.assertSameAfter("UPDATE postings SET note = 'changed' WHERE k < 50");
        replica.execute(
            "GRANT SELECT ON postings TO pg_monitor; CREATE VIEW own AS SELECT k FROM postings");
        List<String> postings = source.rows("TABLE postings");
        List<String> holds = source.rows("TABLE holds");
        Lsn published = Lsn.parse(replica.value("SELECT tidemark.consistent_lsn()"));
        try (Connection blocker = Promotions.holdCounter(first)) {
          // Half of this is applied, and must not be promoted.
          source.execute(
              "UPDATE counter SET v = 1; UPDATE holds SET v = 2; INSERT INTO holds SELECT k, 2 FROM generate_series(201, 300) k");
          awaitStored(first, "holds", "k > 200");
          source.execute(
              "ALTER TYPE side RENAME VALUE 'debit' TO 'soll'; ALTER TABLE postings DROP note; DROP TABLE holds",
              "CREATE TYPE fresh AS ENUM ('new'); CREATE TABLE added (k fresh PRIMARY KEY)");
          // The shard that is not held up has even made these changes.
          for (Database ahead : running.copies().subList(1, running.copies().size())) {
            eventually(
                () ->
                    assertThat(ahead.rows("SELECT FROM pg_class WHERE relname ~ '^current_added'"))
                        .isNotEmpty());
          }
          replication.run().kill();
          first.execute(
              "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = current_database() AND application_name ~ '^tidemark '");
          assertThat(blocker.isValid(0)).isTrue();
        }
        running.copies().forEach(copy -> copy.execute(HOLD_UP_SYNC));
        first.execute(REQUEST);
        for (int attempt = 0; attempt < 2; attempt++) {
          replication.run().kill();
          first.execute("SELECT pg_terminate_backend(pid, 60000) FROM (" + HELD_UP + ") held");
          replication.run().restart();
          eventually(
              () ->
                  assertThat(first.rows(HELD_UP)).as(replication.cluster()::logTails).isNotEmpty());
        }
        finish(replication.cluster().command("promote", "--yes"), 1);
        server.halt();
        first.execute(FAIL_RESTORING);
        assertThat(finish(replication.cluster().command("promote", "--yes", "--source-lost"), 1))
            .contains("half way");
        first.execute("DROP FUNCTION fail CASCADE");

        PromotionReport report = promote(replication.cluster(), "--source-lost");

        assertThat(Lsn.parse(report.finalLsn())).isGreaterThanOrEqualTo(published);
        assertThat(report.text()).contains("its state from before that, at " + report.finalLsn());
        assertThat(first.rows("TABLE postings")).containsExactlyInAnyOrderElementsOf(postings);
        assertThat(first.rows("TABLE holds")).containsExactlyInAnyOrderElementsOf(holds);
        assertThat(first.value("SELECT v FROM counter")).isEqualTo("0");
        if (running.site().isEmpty()) {
          assertThat(first.rows("TABLE own")).hasSize(200);
          assertThat(first.value("SELECT has_table_privilege('pg_monitor', 'postings', 'SELECT')"))
              .isEqualTo("t");
        } else {
          assertThat(report.text()).contains("view public.own; the grants to pg_monitor");
        }
        assertThat(first.value("SELECT to_regclass('added') IS NULL, to_regtype('fresh') IS NULL"))
            .isEqualTo("t|t");
        assertThat(first.value("INSERT INTO postings (s) VALUES ('debit'::side) RETURNING k > 200"))
            .isEqualTo("t");
        assertThat(report.leftOut()).isEmpty();
      }
    }
  }

  @SideBySide
  @Test
  void soIsASiteThatIsBeingRebuilt() {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database second = Servers.newDatabase();
      try (Replication replication =
          Replication.between(
              source,
              Servers.newDatabase(),
              cluster -> cluster.set("sites.second.replica", second.uri()))) {
        replication.catchUp();
        eventually(() -> assertThat(refusal(second, "TABLE holds")).isEmpty());
        List<String> holds = second.rows("TABLE holds");
        replication.run().kill();
        // As if it had been away while the queues were replaced.
        second.execute("UPDATE tidemark_data.setup SET queues = queues - 1", HOLD_UP_SYNC);
        source.execute("UPDATE holds SET v = 2");
        replication.run().restart();
        eventually(
            () ->
                assertThat(second.rows(HELD_UP)).as(replication.cluster()::logTails).isNotEmpty());
        server.halt();

        assertThat(
                finish(
                    replication
                        .cluster()
                        .command("promote", "--yes", "--source-lost", "--site=second"),
                    1))
            .contains("being filled anew", "--replica");
        promote(replication.cluster(), "--source-lost", "--replica=" + second.uri());

        assertThat(second.rows("TABLE holds")).containsExactlyInAnyOrderElementsOf(holds);
      }
    }
  }

  /** The sync leaves the second copies alone, but one of them lacks what readers have seen. */
  @SideBySide
  @Test
  void itIsPreferredToASpareCopyThatIsBehind() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Map<String, String> plan = Map.of("public.counter", "0");
      try (Pairing.Running running =
          Pairing.NEW_TO_OLD_SHARDS.start(source, 2, cluster -> cluster.plan(plan))) {
        Replication replication = running.replication();
        replication.catchUp();
        Copies.awaitFollowing(replication.cluster());
        try (Connection blocker = Promotions.holdCounter(running.copies().get(1))) {
          replication.assertSameAfter("UPDATE counter SET v = 1");
          holdUpResync(running);
          running
              .copies()
              .get(1)
              .execute(
                  "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name ~ '^tidemark '");
          assertThat(blocker.isValid(0)).isTrue();
        }
        server.halt();

        PromotionReport report = promote(replication.cluster(), "--source-lost");

        assertThat(running.promoted(report).value("SELECT v FROM counter")).isEqualTo("1");
      }
    }
  }

  /** One shard has got nowhere since the first resync, which is why there is a second. */
  @SideBySide
  @Test
  void allShardsKeepTheSameStateThroughASecondResync() {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running = Pairing.NEW_TO_OLD_SHARDS.start(source)) {
        Replication replication = running.replication();
        Database first = running.copies().get(0);
        Database stuck = running.copies().get(1);
        replication.catchUp();
        replication.run().kill();
        source.execute("UPDATE holds SET v = 2");
        stuck.execute(
            "ALTER TABLE tidemark.consistent ADD CONSTRAINT stuck CHECK (micros = 0) NOT VALID");
        String queues = first.value("SELECT queues FROM tidemark_data.setup");
        first.execute(REQUEST);
        replication.run().restart();
        eventually(
            () -> {
              source.execute("UPDATE counter SET v = v + 1");
              assertThat(
                      first.rows(
                          "SELECT FROM tidemark_data.setup, tidemark_data.shard, tidemark.consistent WHERE lsn > collected AND queues <> "
                              + queues))
                  .as(replication.cluster()::logTails)
                  .isNotEmpty();
            });
        holdUpResync(running);
        stuck.execute("ALTER TABLE tidemark.consistent DROP CONSTRAINT stuck");
        server.halt();

        promote(replication.cluster(), "--source-lost");

        assertThat(running.promoted().value("SELECT sum(v) FROM holds")).isEqualTo("400");
      }
    }
  }

  /** A sync can begin or end while the operator is being asked. */
  @SideBySide
  @Test
  void aReplicaIsNotFencedIfItsStateIsNoLongerTheOneAgreedTo() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    try (Pairing.Running running =
        new Pairing.Running(Replication.between(source, Servers.newDatabase()), Optional.empty())) {
      Database replica = running.replication().replica();
      running.replication().catchUp();

      assertThatThrownBy(() -> promoteAfter(replica, () -> holdUpResync(running)))
          .hasMessageContaining("no consistent state");

      Runnable finishSync =
          () -> {
            replica.execute(
                "DROP FUNCTION hold_up CASCADE",
                "SELECT pg_terminate_backend(pid) FROM (" + HELD_UP + ") held");
            eventually(() -> assertThat(refusal(replica, "TABLE holds")).isEmpty());
          };
      assertThatThrownBy(() -> promoteAfter(replica, finishSync))
          .hasMessageContaining("finished its sync");
      running.replication().assertSameAfter("UPDATE counter SET v = 1");
    }
  }

  private static void promoteAfter(Database replica, Runnable whileAsking) throws Exception {
    Promotion.run(
        PromotionRequest.ofServers(List.of(DatabaseUri.parse(replica.uri()))),
        line -> {},
        new PromotionHooks() {
          @Override
          public void confirm(String consequence) {
            whileAsking.run();
          }
        });
  }

  private static void holdUpResync(Pairing.Running running) {
    Database first = running.copies().get(0);
    running.copies().forEach(copy -> copy.execute(HOLD_UP_SYNC));
    first.execute(REQUEST);
    eventually(
        () ->
            assertThat(running.copies().stream().flatMap(copy -> copy.rows(HELD_UP).stream()))
                .as(running.replication().cluster()::logTails)
                .isNotEmpty());
  }

  /** Only the rows of a table that the sync could not bring are kept for longer. */
  @SideBySide
  @Test
  void itIsRemovedOnceTheNewStateIsPublished() {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database replica = Servers.newDatabase();
      try (Replication replication =
          Replication.between(source, replica, Replication::continuing)) {
        replication.catchUp();
        List<String> holds = source.rows("TABLE holds");
        replica.execute(
            """
            CREATE FUNCTION public.reject() RETURNS event_trigger LANGUAGE plpgsql AS $$
            BEGIN
              IF current_query() ~ 'CREATE TABLE tidemark_data.versions_holds' THEN
                RAISE 'no holds' USING ERRCODE = '22000';
              END IF;
            END $$;
            CREATE EVENT TRIGGER reject ON ddl_command_start EXECUTE FUNCTION public.reject();
            ALTER EVENT TRIGGER reject ENABLE ALWAYS
            """);

        assertThat(finish(replication.cluster().command("resync", "--all", "--yes"), 1))
            .contains("cannot resync public.holds");

        eventually(() -> assertThat(replica.rows(RETIRED)).hasSize(1));
        server.halt();
        PromotionReport report =
            promote(replication.cluster(), "--source-lost", "--without-table=public.holds");
        assertThat(replica.rows("TABLE postings")).hasSize(200);
        assertThat(LastWholeRowsTest.exposed(report, "holds", List.of(replica), Lsn.ZERO, Lsn.MAX))
            .containsExactlyInAnyOrderElementsOf(holds);
      }
    }
  }
}
