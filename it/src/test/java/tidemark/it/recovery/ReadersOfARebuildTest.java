package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.routing.Shard;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;

/** What a database held, and who was reading it, must not outlast the beginning of its rebuild. */
class ReadersOfARebuildTest {

  @SideBySide
  @Test
  void anOldSnapshotIsRefusedAlthoughTidemarksRoleCannotSeeIt() throws SQLException {
    try (Postgres server = Site.smallServer();
        Scope scope = new Scope()) {
      Database replica = server.createDatabase("bank");
      replica.execute(
          "CREATE ROLE plain LOGIN IN ROLE pg_signal_backend; ALTER DATABASE bank OWNER TO plain");
      Copy copy = copy(replica.uri().replace("postgres@", "plain@"));
      Installation installation = Installation.open(scope, copy.uri(), "setup");
      installation.beginSync("id", copy, installation.stored());
      replica.execute(
          "INSERT INTO tidemark.consistent VALUES (1, 0); INSERT INTO tidemark.serving VALUES (pg_postmaster_start_time())");
      assertThat(replica.value("SELECT tidemark.consistent_lsn()")).isEqualTo("0/1");
      try (Connection connection = replica.connect();
          Statement reader = connection.createStatement()) {
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");

        installation.beginSync("id", copy, installation.stored());

        assertThatThrownBy(() -> reader.execute("SELECT tidemark.consistent_lsn()"))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
      }
    }
  }

  /**
   * A head's session on a shard has whatever name its reader has set in {@code
   * postgres_fdw.application_name}, so it is not always found and ended.
   */
  @SideBySide
  @Test
  void anOldSnapshotOfAShardHasNoLsnToServe() throws SQLException {
    try (Postgres server = Site.smallServer();
        Scope scope = new Scope()) {
      Database shard = server.createDatabase("bank");
      Copy copy = new Copy("shard", Shard.WHOLE, 0, DatabaseUri.parse(shard.uri()), true);
      Installation installation = Installation.open(scope, copy.uri(), "setup");
      installation.beginSync("id", copy, installation.stored());
      shard.execute("INSERT INTO tidemark.consistent VALUES (1, 0)");
      String highest = "SELECT coalesce(tidemark_data.highest_planning(1)::text, 'none')";
      assertThat(shard.value(highest)).isEqualTo("1");
      try (Connection connection = shard.connect()) {
        Session reader = new Session(connection);
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE tidemark_data.trusted_fence");

        installation.beginSync("id", copy, installation.stored());

        assertThat(reader.text(highest)).isEqualTo("none");
      }
    }
  }

  /** Such a reader has locks, but no snapshot. */
  @SideBySide
  @Test
  void idleReadersDoNotHoldUpARebuild() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE items AS SELECT 1 AS k; CREATE TABLE others AS SELECT 2 AS k");
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = Replication.between(source, site, cluster -> cluster);
        Connection first = replication.replica().connect();
        Connection second = replication.replica().connect();
        Statement hasRead = first.createStatement();
        Statement hasOnlyLocked = second.createStatement()) {
      replication.assertSame();
      hasRead.execute("BEGIN; SELECT count(*) FROM items; CLOSE ALL");
      hasOnlyLocked.execute("BEGIN; LOCK others IN ACCESS SHARE MODE");

      finish(replication.cluster().command("resync", "--all", "--yes"), 0);

      replication.assertSameAfter("INSERT INTO items VALUES (3)");
      assertThat(List.of(first.isValid(0), second.isValid(0))).containsOnly(false);
    }
  }

  /** New queues start the epochs again, and a fence is never lowered by a gate. */
  @SideBySide
  @Test
  void aCopyThatIsFilledAgainForgetsItsFence() throws SQLException {
    try (Postgres server = Site.smallServer();
        Scope scope = new Scope()) {
      Database replica = server.createDatabase("bank");
      Copy copy = copy(replica.uri());
      Installation installation = Installation.open(scope, copy.uri(), "setup");
      installation.beginSync("id", copy, installation.stored());
      replica.execute("UPDATE tidemark_data.shard SET fence = 9");

      installation.beginSync("id", copy, installation.stored());

      assertThat(replica.value("SELECT fence FROM tidemark_data.shard")).isEqualTo("0");
    }
  }

  private static Copy copy(String uri) {
    return new Copy("replica", Shard.WHOLE, 0, DatabaseUri.parse(uri), false);
  }
}
