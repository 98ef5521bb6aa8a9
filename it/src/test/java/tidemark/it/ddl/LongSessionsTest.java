package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogVersions;

/** A backend keeps what it has cached of dropped objects until it ends. */
class LongSessionsTest {
  private static final String BACKENDS =
      "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND application_name ~ '^tidemark apply'";

  @SideBySide
  @Test
  void noBackendOutlivesManySchemaChanges() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (id int PRIMARY KEY)");
    try (Replication replication =
        Replication.between(
            source, Servers.newDatabase(), cluster -> cluster.set("apply.connections", "1"))) {
      replication.assertSameAfter("INSERT INTO t VALUES (0)");
      List<String> first = replication.replica().rows(BACKENDS);
      assertThat(first).isNotEmpty();
      for (int i = 1; i <= 25; i++) {
        source.execute("ALTER TABLE t ADD c%d int".formatted(i));
        source.execute("INSERT INTO t VALUES (%d)".formatted(i));
        replication.catchUp();
      }
      eventually(
          () -> {
            source.execute("UPDATE t SET c1 = coalesce(c1, 0) + 1");
            assertThat(replication.replica().rows(BACKENDS))
                .isNotEmpty()
                .doesNotContainAnyElementsOf(first);
          });
      replication.assertSame();
    }
  }

  @SideBySide
  @Test
  void aServerThatAdmitsNoOneStopsNothing() {
    try (Replication replication =
        Replication.withoutSuperuser("CREATE TABLE t (id int PRIMARY KEY)")) {
      Database replica = replication.replica();
      replication.catchUp(); // Or the initial sync may bring what apply is to connect for.
      replication.assertSameAfter("ALTER TABLE t ADD c0 int", "INSERT INTO t VALUES (0)");
      replica.execute("ALTER ROLE keeper_of_%s CONNECTION LIMIT 0".formatted(replica.name()));
      List<String> first = replica.rows(BACKENDS);
      for (int i = 1; i <= 45; i++) {
        replication.source().execute("ALTER TABLE t ADD c%d int".formatted(i));
        replication.source().execute("INSERT INTO t VALUES (%d)".formatted(i));
        replication.catchUp();
      }
      assertThat(replica.rows(BACKENDS)).containsAll(first);
    }
  }

  @SideBySide
  @Test
  void theOtherSessionsKeepNothingOfAChange() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (id int PRIMARY KEY, v int)");
    try (Postgres server = Site.smallServer();
        Replication replication = Replication.between(source, server.createDatabase("bank"))) {
      Database replica = replication.replica();
      replication.catchUp();
      replication.assertSameAfter("ALTER TABLE t DROP v");
      eventually(
          () -> {
            source.execute("INSERT INTO t SELECT count(*) FROM t");
            assertThat(replica.rows("SELECT FROM pg_attribute WHERE attname ~ '^_tm_dropped_'"))
                .isEmpty();
          });
      assertThat(server.log()).doesNotContainPattern("_tm_dropped_.* does not exist");

      try (Connection connection = replica.connect()) {
        Session session = new Session(connection);
        connection.unwrap(PGConnection.class).setPrepareThreshold(1);
        for (int i = 0; i < 10; i++) {
          new CatalogVersions(session).latestAfter(i);
          new CatalogVersions(session).at(new Lsn(i));
        }
        assertThat(
                session.number(
                    "SELECT count(*) FROM pg_prepared_statements WHERE statement ~ ?", "stamps"))
            .isEqualTo(2);
      }
    }
  }
}
