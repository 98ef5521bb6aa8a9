package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.promote;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.sequence.SequenceReader;
import tidemark.node.io.sequence.SequenceReading;
import tidemark.node.io.source.objects.DelegatedInstall;

/** A promoted sequence gives no value a second time. */
class SequencesTest {
  @SideBySide
  @Test
  void aPlannedPromotionRefusesASequenceThatItCannotRead() {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database source = server.createDatabase("source");
      Database replica = server.createDatabase("replica");
      source.execute(
          """
          CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE plain LOGIN; ALTER DATABASE source OWNER TO plain;
          GRANT pg_signal_backend, pg_read_all_stats TO plain
          """,
          DelegatedInstall.script("plain", new TableSelection(List.of(), List.of())));
      String asPlain = source.uri().replace("//postgres@", "//plain@");
      LocalCluster cluster = Replication.usual(LocalCluster.between(asPlain, replica)).start();
      try (Replication replication = new Replication(source, replica, cluster)) {
        replication.assertSame();
        source.execute("CREATE SEQUENCE tickets; SELECT setval('tickets', 50000)");

        assertThat(finish(cluster.command("promote", "--yes"), 1))
            .contains("GRANT SELECT ON SEQUENCE public.tickets TO plain");
        source.execute(
            "GRANT SELECT ON SEQUENCE tickets TO plain",
            "ALTER DEFAULT PRIVILEGES GRANT SELECT ON SEQUENCES TO plain");
        finish(cluster.command("promote", "--yes"), 0);

        assertThat(replica.value("SELECT nextval('tickets')")).isEqualTo("50001");
      }
    }
  }

  /** The application draws the numbers, so no column names the sequence. */
  @SideBySide
  @Test
  void oneThatCannotBeReadIsWarnedOfAndRefusesNextvalUntilItIsSet() {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database source = server.createDatabase("source");
      Database replica = Servers.newDatabase();
      source.execute(
          "CREATE TABLE invoices (no int8 PRIMARY KEY); CREATE ROLE plain LOGIN",
          DelegatedInstall.script("plain", new TableSelection(List.of(), List.of())));
      String asPlain = source.uri().replace("//postgres@", "//plain@");
      LocalCluster cluster = Replication.usual(LocalCluster.between(asPlain, replica)).start();
      try (Replication replication = new Replication(source, replica, cluster)) {
        replication.assertSame();
        replication.assertSameAfter(
            "CREATE SEQUENCE invoice_no; CREATE SEQUENCE rota CYCLE",
            "INSERT INTO invoices SELECT nextval('invoice_no') FROM generate_series(1, 5000)");
        String warning = "may not read these sequences on the source: public.invoice_no";
        assertThat(finish(cluster.command("check"), 0)).contains(warning);
        eventually(
            () -> assertThat(cluster.status().path("warnings").toString()).contains(warning));
        Promotions.awaitDefinitions(replication, replica);
        server.halt();

        assertThat(promote(cluster, "--source-lost").text())
            .contains(
                "sequence public.invoice_no refuses nextval", "ALTER SEQUENCE public.rota CYCLE");

        assertThat(refusal(replica, "SELECT nextval('invoice_no')")).isEqualTo("2200H");
        assertThat(refusal(replica, "SELECT nextval('rota')")).isEqualTo("2200H");
        replica.execute("SELECT setval('invoice_no', 6000)");
        assertThat(replica.value("SELECT nextval('invoice_no')")).isEqualTo("6001");
      }
    }
  }

  /** The replica stores no reading after the first, as if the source were lost before the next. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"V15", "V18"})
  void whatIsSetJustBeforeTheSourceIsLostIsNotGivenAgain(Postgres.Version version)
      throws SQLException {
    try (Postgres server = Servers.small(version)) {
      Database source = server.createDatabase("source");
      Database replica = server.createDatabase("replica");
      source.execute(
          """
          CREATE ROLE app; CREATE SEQUENCE tickets; SELECT setval('tickets', 987654);
          CREATE SEQUENCE countdown INCREMENT -1; CREATE SEQUENCE calm; CREATE SEQUENCE altered; SELECT nextval('altered');
          CREATE SEQUENCE imported; ALTER SEQUENCE imported OWNER TO app;
          CREATE TABLE used (value int8); CREATE TABLE archive (id bigserial, filler text); ALTER TABLE archive OWNER TO app;
          INSERT INTO archive SELECT 5e9 + n, repeat('x', 1000) FROM generate_series(1, 9000) n
          """);
      try (Replication replication = Replication.between(source, replica)) {
        replication.catchUp();
        Promotions.awaitDefinitions(replication, replica);
        eventually(() -> assertThat(replica.rows("TABLE tidemark_data.sequences")).isNotEmpty());
        try (OpenTransaction noReadings =
                OpenTransaction.on(replica, "BEGIN; LOCK tidemark_data.sequences IN SHARE MODE");
            OpenTransaction altering =
                OpenTransaction.on(source, "BEGIN; ALTER SEQUENCE altered CACHE 2")) {
          source.execute(
              "CREATE TEMP TABLE scratch (id serial)",
              """
              SELECT setval('imported', 8e9::int8, false), setval('archive_id_seq', 6e9::int8, false);
              INSERT INTO used VALUES (setval('tickets', 1e15::int8)), (setval('countdown', -1e15::int8)), (nextval('calm'))
              """);
          replication.catchUp();
          replication.run().kill();
          replica.execute(
              "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name ~ '^tidemark '");
        }

        promote(replication.cluster(), "--source-lost", "--replica=" + replica.uri());

        assertThat(replica.rows("TABLE used")).hasSize(3);
        assertThat(next(replica, "tickets")).isGreaterThan(1_000_000_000_000_000L);
        assertThat(next(replica, "countdown")).isLessThan(-1_000_000_000_000_000L);
        assertThat(next(replica, "archive_id_seq")).isGreaterThan(5_000_009_000L);
        assertThat(next(replica, "calm")).isGreaterThan(1);
        assertThat(refusal(replica, "SELECT nextval('altered')")).isEqualTo("2200H");
        if (version == Postgres.Version.V15) {
          assertThat(refusal(replica, "SELECT nextval('imported')")).isEqualTo("2200H");
        } else {
          assertThat(next(replica, "imported")).isGreaterThanOrEqualTo(8_000_000_000L);
        }
      }
    }
  }

  private static long next(Database database, String sequence) {
    return Long.parseLong(database.value("SELECT nextval('%s')".formatted(sequence)));
  }

  @Test
  void aReadingVouchesForNoLsnThatALockedSequenceHasPassed() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE SEQUENCE tickets");
    try (Connection connection = source.connect()) {
      SequenceReader reader = new SequenceReader(new Session(connection));
      SequenceReading first = reader.next();
      source.execute("SELECT nextval('tickets') FROM generate_series(1, 5000); CREATE TABLE t ()");
      try (OpenTransaction altering =
          OpenTransaction.on(source, "BEGIN; ALTER SEQUENCE tickets CACHE 2")) {
        assertThat(reader.next()).isEqualTo(first);
        altering.execute("COMMIT");
      }
      assertThat(reader.next().lsn()).isGreaterThan(first.lsn());
    }
  }
}
