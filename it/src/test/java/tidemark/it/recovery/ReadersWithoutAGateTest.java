package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.task.Scope;

/** Without a gate, each transaction on one of two heads connects to the copies once more. */
class ReadersWithoutAGateTest {
  @Test
  void asManyAsTheHeadAdmitsLeaveACopyRoomForTidemark() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE items (id serial PRIMARY KEY)");
    try (Site site =
            Site.start(
                new Site.Layout(1, 1, 2, false),
                () -> Postgres.start(Map.of("shared_buffers", "32MB", "max_connections", "80")));
        Replication started = Replication.between(source, site, Replication::leavingSilentHeads);
        Scope readers = new Scope()) {
      Replication replication = started.throughActiveHead(site);
      Database head = replication.replica();
      replication.awaitRows(head, "SELECT tidemark.is_vouched_for()", "t");
      replication.run().kill();
      replication.awaitRows(
          head,
          "SELECT pg_sequence_last_value('tidemark.lease_end') < tidemark.uptime() * 1000",
          "t");
      int admitted =
          Integer.parseInt(
              head.value(
                  "SELECT datconnlimit FROM pg_database WHERE datname = current_database()"));

      int answered = 0;
      for (int i = 0; i < admitted; i++) {
        try {
          readers.own(OpenTransaction.on(head, "BEGIN; TABLE items"));
          answered++;
        } catch (SQLException e) {
          assertThat(e.getSQLState()).isEqualTo("40001");
        }
      }

      assertThat(answered).isGreaterThanOrEqualTo(admitted / 2);
      assertThat(
              site.copies()
                  .get(0)
                  .database()
                  .rows("SELECT FROM pg_stat_activity WHERE backend_type = 'client backend'"))
          .hasSizeLessThan(70);
    }
  }

  /** PostgreSQL does not hold them to the head's connection limit. */
  @Test
  void superusersLeaveACopyRoomForTidemark() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE items (id serial PRIMARY KEY)");
    try (Site site =
            Site.startEach(
                "main",
                new Site.Layout(1, 1, 1, false),
                i ->
                    Postgres.start(
                        Map.of(
                            "shared_buffers", "32MB", "max_connections", i == 0 ? "100" : "60")));
        Replication replication = Replication.between(source, site, it -> it);
        Scope readers = new Scope()) {
      replication.assertSame();
      replication.run().kill();
      replication.awaitRows(
          replication.replica(),
          "SELECT count(*) FROM pg_stat_activity WHERE application_name ^@ 'tidemark '",
          "0");

      List<String> refusals = new ArrayList<>();
      for (int i = 0; i < 60; i++) {
        try {
          readers.own(OpenTransaction.on(replication.replica(), "TABLE items"));
        } catch (SQLException e) {
          refusals.add(e.getSQLState());
        }
      }

      assertThat(refusals).hasSizeBetween(20, 55).containsOnly("53300");
      replication.run().restart();
      source.execute("INSERT INTO items DEFAULT VALUES");
      replication.awaitRows(
          replication.replica(),
          "SELECT lsn >= %d FROM tidemark.consistent".formatted(replication.sourceLsn().bits()),
          "t");
    }
  }
}
