package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.reading.Answers.answer;
import static tidemark.it.reading.Answers.asOf;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.core.log.Lsn;
import tidemark.core.versions.cutoff.Cutoff;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;

/** Nothing ends a cut-off unasked. */
class KeptCutoffsTest {
  private static final String SCHEMA =
      "CREATE TABLE books (id int PRIMARY KEY, n int); INSERT INTO books SELECT generate_series(1, 10), 1";
  private static final String TOTAL = "SELECT sum(n) FROM books";
  private static final String CLOSE = "SELECT tidemark_cutoff.create('eod')";

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void notANameThatIsUsedAgainNorACommand(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(SCHEMA);
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      LocalCluster cluster = replication.cluster();
      Database replica = replication.replica();
      replication.catchUp();
      replication.run().kill();
      source.execute(CLOSE, "UPDATE books SET n = 2");
      finish(cluster.command("cutoff", "create", "eod", "--no-wait"), 0);
      replication.run().restart();
      replication.catchUp();
      assertThat(answer(replica, asOf("eod") + TOTAL)).isEqualTo("10");
      String first = Lsn.parse(answer(replica, asOf("eod"))).toString();

      source.execute("UPDATE books SET n = 3", CLOSE);
      awaitCollected(running);
      assertThat(answer(replica, asOf("eod") + TOTAL)).isEqualTo("30");
      assertThat(answer(replica, asOf(first) + TOTAL)).isEqualTo("10");
      assertThat(replica.rows("SELECT name, state FROM tidemark.cutoffs"))
          .hasSize(3)
          .contains("eod@" + first + "|kept");

      assertThat(finish(cluster.command("cutoff", "create", "eod"), 1)).contains("already exists");
      assertThat(finish(cluster.command("resync", "--all", "--yes"), 1))
          .contains("would end these cut-offs");
      assertThat(finish(cluster.command("promote", "--yes", "--without-cutoff=eod"), 1))
          .contains("would end these cut-offs: eod@" + first);
      assertThat(answer(replica, asOf(first) + TOTAL)).isEqualTo("10");

      finish(cluster.command("cutoff", "drop", "eod@" + first), 0);
      assertThat(answer(replica, asOf(first) + TOTAL)).isEqualTo("42704");
    }
  }

  /**
   * No test can set a server's clock. So the times that the copy has from the source are set back.
   */
  @SideBySide
  @Test
  void notTheReplicasClockAlone() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      replication.assertSameAfter(CLOSE, "UPDATE books SET n = 2");
      replication.run().kill();
      try (Connection copy = replication.replica().connect()) {
        new Session(copy)
            .execute(
                """
            UPDATE tidemark_data.cutoff SET expires_at = expires_at - interval '1 year';
            UPDATE tidemark.consistent SET micros = micros - 3.2e13; UPDATE tidemark.definitions SET seen_micros = seen_micros - 3.2e13
            """);

        assertThat(new CutoffTable(new Session(copy)).all())
            .extracting(Cutoff::isExpired)
            .containsExactly(false);
        assertThat(answer(copy, asOf("eod") + TOTAL)).isEqualTo("10");
      }
    }
  }

  @SideBySide
  @Test
  void notARebuildFromThePeer() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        SCHEMA,
        "CREATE TABLE altered (id int PRIMARY KEY, gone int)",
        "CREATE VIEW total AS " + TOTAL,
        "CREATE VIEW rate AS SELECT 1");
    try (Site first = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Site second = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            Replication.between(source, first, cluster -> cluster.site(second))) {
      replication.catchUp();
      replication.assertSameAfter(
          CLOSE,
          "ALTER TABLE altered DROP gone; CREATE OR REPLACE VIEW rate AS SELECT 2",
          "UPDATE books SET n = 2");
      replication.awaitRows(second.servers().get(0).database(), TOTAL, "20");

      Site.Server lost = first.servers().get(0);
      lost.postgres().halt();
      lost.wipe();
      lost.postgres().restart();
      source.execute("UPDATE books SET n = 3");
      eventually(() -> assertThat(answer(replication.replica(), TOTAL)).isEqualTo("30"));

      assertThat(answer(replication.replica(), asOf("eod") + "TABLE total")).isEqualTo("10");
      assertThat(answer(replication.replica(), asOf("eod") + "TABLE rate")).isEqualTo("55000");
      assertThat(answer(replication.replica(), asOf("eod") + "TABLE altered")).isEqualTo("55000");

      // The rebuilt copy keeps no history from before the schema change.
      source.execute("CREATE TABLE next_day (id int PRIMARY KEY)");
      replication.awaitRows(
          replication.replica(),
          "SELECT count(*) FROM tidemark_data.catalog WHERE lsn <= (SELECT lsn FROM tidemark_data.cutoff)",
          "0");
      assertThat(
              finish(
                  replication
                      .cluster()
                      .command("export", "--as-of=eod", "--exclude=public.altered"),
                  0))
          .containsPattern("VIEW public.rate\\b[^;]*SELECT 1")
          .doesNotContain("next_day");
    }
  }

  /**
   * The barrier's transaction is held just before its commit, while the collector finds the pin.
   */
  @SideBySide
  @Test
  void aPinLearnsOfASchemaChangeThatIsBeingCommitted() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA);
        Connection reader = replication.replica().connect()) {
      Database replica = replication.replica();
      replication.catchUp();
      replica.execute(
          """
          CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
            AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
          CREATE CONSTRAINT TRIGGER hold AFTER INSERT ON tidemark_data.catalog INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hold();
          ALTER TABLE tidemark_data.catalog ENABLE ALWAYS TRIGGER hold
          """);
      String waits =
          "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock' AND ";
      try (OpenTransaction holder = OpenTransaction.on(replica, "SELECT pg_advisory_lock(1)")) {
        replication.source().execute("ALTER TABLE books DROP n");
        eventually(() -> assertThat(replica.rows(waits + "wait_event = 'advisory'")).isNotEmpty());
        assertThat(answer(reader, "SELECT tidemark.pin()")).contains("/");
        eventually(
            () ->
                assertThat(
                        replica.rows(
                            waits
                                + "query ~ 'keep_cutoff' UNION ALL SELECT FROM tidemark_data.cutoff"))
                    .isNotEmpty());
        holder.execute("SELECT pg_advisory_unlock(1)");
      }
      replication.catchUp();

      replication.awaitRows(replica, "SELECT count(*) FROM tidemark_data.cutoff", "1");
      assertThat(replica.value("SELECT cardinality(changed) FROM tidemark_data.cutoff"))
          .isEqualTo("1");
    }
  }

  @SideBySide
  @Test
  void theStatusNamesOneThatIsLostWithTheDisk() {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = Replication.between(source, site, cluster -> cluster)) {
      LocalCluster cluster = replication.cluster();
      replication.catchUp();
      for (String statement : List.of(CLOSE, "UPDATE books SET n = 2")) {
        source.execute(statement);
        awaitCollected(new Pairing.Running(replication, Optional.empty()));
      }

      Site.Server lost = site.servers().get(0);
      lost.postgres().halt();
      lost.wipe();
      lost.postgres().restart();

      eventually(
          () ->
              assertThat(cluster.status().path("warnings").toString())
                  .contains("eod (never kept)"));
      replication.catchUp();
      finish(cluster.command("cutoff", "drop", "eod"), 0);
      eventually(
          () -> assertThat(cluster.status().path("warnings").toString()).doesNotContain("eod"));
    }
  }

  @SideBySide
  @Test
  void whatWasKeptForOneLeavesNoTraceInAPromotion() {
    String fee = "CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE RETURN $1 * ";
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA, "CREATE TABLE dropped AS TABLE books", fee + 1);
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        Database replica = replication.replica();
        replication.catchUp();
        replica.execute("CREATE VIEW my_fees AS SELECT sum(fee(id)) FROM books");
        source.execute(
            CLOSE,
            "ALTER TABLE books DROP n; DROP TABLE dropped",
            fee + 2,
            "UPDATE books SET id = -id");
        awaitCollected(new Pairing.Running(replication, Optional.empty()));
        finish(replication.cluster().command("verify"), 0);

        finish(replication.cluster().command("promote", "--yes", "--without-cutoff=*"), 0);

        assertThat(replica.value("TABLE my_fees")).isEqualTo("-110");
        String builtIn = "SELECT p FROM pg_proc p WHERE proname ^@ 'enum_' ORDER BY oid";
        assertThat(replica.rows(builtIn)).isEqualTo(server.database("postgres").rows(builtIn));
        assertThat(replica.value("SELECT books FROM books WHERE id = -1")).isEqualTo("(-1)");
        assertThat(replica.value("SELECT pg_get_functiondef('fee'::regproc)"))
            .doesNotContain("tidemark");
        assertThat(replica.rows("SELECT relname FROM pg_class WHERE relname ~ 'dropped'"))
            .isEmpty();
      }
    }
  }

  /** Until then a state can be read whether or not it is kept. */
  private static void awaitCollected(Pairing.Running running) {
    running.replication().catchUp();
    for (Database copy : running.copies()) {
      String lsn = copy.value("SELECT tidemark.lsn()");
      running
          .replication()
          .awaitRows(copy, "SELECT collected >= %s FROM tidemark_data.shard".formatted(lsn), "t");
    }
  }
}
