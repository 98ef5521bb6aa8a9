package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.promotion.Promotions.promote;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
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
        source.execute("GRANT SELECT ON SEQUENCE tickets TO plain");
        promote(cluster);

        assertThat(replica.value("SELECT nextval('tickets')")).isEqualTo("50001");
      }
    }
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
