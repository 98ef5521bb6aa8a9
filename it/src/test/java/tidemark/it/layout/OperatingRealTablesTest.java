package tidemark.it.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import tidemark.core.Problem;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.InjectionPoint;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.OrdinaryReader;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.SiteLayouts;
import tidemark.node.base.config.Layout;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.tables.TablesLayout;

/** How a site of real tables is filled, lost, filled again and replaced. */
class OperatingRealTablesTest {
  private static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('good');
      CREATE TABLE items (k int PRIMARY KEY, v int, m mood) PARTITION BY HASH (k);
      CREATE TABLE items_0 PARTITION OF items FOR VALUES WITH (MODULUS 2, REMAINDER 0);
      CREATE TABLE items_1 PARTITION OF items FOR VALUES WITH (MODULUS 2, REMAINDER 1);
      INSERT INTO items SELECT k, 1 FROM generate_series(1, 100) k;
      CREATE TABLE history AS SELECT generate_series(1, 77) AS k;
      CREATE VIEW total AS SELECT sum(v) FROM items
      """;
  private static final String SUM = "SELECT sum(v) FROM items";
  private static final String AS_READER = "SET ROLE " + OrdinaryReader.ROLE + "; ";
  private static final String LOADED = "rows-loaded";

  @SideBySide
  @Test
  void itRefusesReadersUntilItIsWholeAgain() {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    try (Postgres server = RealTables.startServer(Postgres.Version.V18);
        Replication replication =
            Replication.between(
                source,
                server.createDatabase("replica"),
                cluster -> cluster.set("layout", "tables").attach(LOADED))) {
      Database replica = replication.replica();
      LocalCluster cluster = replication.cluster();
      try (InjectionPoint loaded = cluster.attach(LOADED)) {
        loaded.awaitReached(TIMEOUT);
        assertThat(refusal(replica, AS_READER + SUM)).isEqualTo("40001");
        replication.run().kill();
      }
      source.execute("UPDATE items SET v = 2 WHERE k % 3 = 0; INSERT INTO history VALUES (78)");
      try (InjectionPoint created = cluster.attach("tables-created")) {
        replication.run().restart();
        created.awaitReached(TIMEOUT);
        source.execute("VACUUM FULL items_1"); // The sync leaves it out, and keeps the other.
      }
      replication.awaitOpen();
      assertThat(replication.run().log())
          .contains("could not be read", "from an earlier attempt")
          .doesNotContain("and kept 0 from");
      replication.assertSame();
      assertThat(SiteLayouts.of(replica)).isEqualTo(Layout.TABLES);

      replica.execute(
          "SET default_transaction_read_only = off",
          "SET tidemark.writer = on",
          "DELETE FROM items WHERE k = 1");
      source.execute("UPDATE items SET v = 3 WHERE k = 1");
      replication.awaitOpen();
      replication.assertSame();

      finish(cluster.command("resync", "--all", "--yes"), 0);
      replication.assertSameAfter("UPDATE items SET v = 4");
      assertThat(replica.value("TABLE total")).isEqualTo("400");

      server.kill();
      server.wipe(replica.name());
      server.restart();
      replication.assertSameAfter("UPDATE items SET v = 5");
      assertThat(SiteLayouts.of(replica)).isEqualTo(Layout.TABLES);

      replication.run().kill();
      server.kill();
      server.restart();
      assertThat(refusal(replica, AS_READER + SUM)).isEqualTo("40001");
      server.stop();
      server.configure(Map.of("shared_preload_libraries", ""));
      server.restart();
      assertThat(refusal(replica, AS_READER + SUM)).isEqualTo("40001");
      assertThat(refusal(replica, AS_READER + SUM + " WHERE k = 1 AND k = 2")).isEqualTo("40001");
      replication.run().restart();
      assertThat(finish(replication.run(), 2)).contains("shared_preload_libraries");

      finish(cluster.command("destroy", "--yes"), 0);
      assertThat(source.rows("SELECT FROM pg_replication_slots")).isEmpty();
    }
  }

  /** The dump goes to a server that has had fewer transactions, and lacks one table's rows. */
  @SideBySide
  @Test
  void aBackupCatchesUpBeforeItAnswers() {
    Database source = Servers.newDatabase(Postgres.Version.V15);
    source.execute(SCHEMA);
    try (RealTables site = RealTables.of(source, Postgres.Version.V15, UnaryOperator.identity());
        Scratch scratch = Scratch.create("dump")) {
      Replication replication = site.replication();
      Postgres server = site.server();
      Database replica = replication.replica();
      Disk disk = new Disk(server.dataFolder());
      server.stop();
      disk.keepImage();
      server.restart();
      server
          .database("postgres")
          .execute(
              "DO $$ BEGIN FOR i IN 1..20000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$");
      replication.assertSameAfter("ALTER TABLE items ADD w int; UPDATE items SET v = 2");
      String dump = "--file=" + scratch.folder().resolve("dump");
      run(
          scratch,
          "pg_dump",
          "--format=custom",
          "--exclude-table-data=history",
          dump,
          replica.uri());
      replication.assertSameAfter("UPDATE items SET v = 3");

      replication.run().kill();
      server.kill();
      disk.restoreImage();
      disk.keepImage();
      server.restart();
      assertThat(refusal(replica, AS_READER + SUM)).isEqualTo("40001");
      server
          .database("postgres")
          .execute("ALTER DATABASE replica RENAME TO old_disk", "CREATE DATABASE replica");
      run(
          scratch,
          "pg_restore",
          "--exit-on-error",
          "--dbname=" + replica.uri(),
          scratch.folder().resolve("dump").toString());
      assertThat(refusal(replica, AS_READER + SUM)).isEqualTo("40001");
      assertThat(refusal(replica, "SET check_function_bodies = off; " + SUM)).isEqualTo("40001");
      replication.run().restart();
      assertThat(Replication.onceOpen(() -> sumOrRefusal(replica))).isEqualTo("300");
      replication.awaitOpen();
      replication.assertSameAfter("UPDATE items SET v = 4");

      server.kill();
      disk.restoreImage();
      server.restart();
      assertThat(Replication.onceOpen(() -> sumOrRefusal(replica))).isEqualTo("400");
    }
  }

  /** A site that is being rebuilt may also lack a table or its grants. */
  private static String sumOrRefusal(Database replica) {
    try (Connection reader = replica.connectAsReader();
        Statement statement = reader.createStatement();
        ResultSet sum = statement.executeQuery(SUM)) {
      sum.next();
      return sum.getString(1);
    } catch (SQLException e) {
      return e.getSQLState().replaceAll("42P01|42501|57P01", "40001");
    }
  }

  private static void run(Scratch scratch, String tool, String... arguments) {
    List<String> command = new ArrayList<>(List.of(Tools.require(tool).toString()));
    command.addAll(List.of(arguments));
    finish(ChildProcess.start(scratch, tool, command), 0);
  }

  @SideBySide
  @Test
  void aServerThatLogsNoErrorsGetsAWarning() throws SQLException {
    try (Connection connection = Servers.newDatabase().connect()) {
      Session session = new Session(connection);
      String warning = "the replica does not log errors";
      assertThat(new TablesLayout().advice(session)).map(Problem::message).doesNotContain(warning);
      session.execute("SET log_min_messages = log");
      assertThat(new TablesLayout().advice(session)).map(Problem::message).contains(warning);
    }
  }

  @SideBySide
  @Test
  void aServerWithFewConnectionsGetsAWarning() throws SQLException {
    String warning = "the replica has few connections for its readers";
    try (Postgres few = Postgres.start(Map.of("shared_buffers", "32MB", "max_connections", "30"));
        Connection toFew = few.database("postgres").connect();
        Connection toUsual = Servers.newDatabase().connect()) {
      assertThat(new TablesLayout().advice(new Session(toFew)))
          .map(Problem::message)
          .contains(warning);
      assertThat(new TablesLayout().advice(new Session(toUsual)))
          .map(Problem::message)
          .doesNotContain(warning);
    }
  }

  @SideBySide
  @Test
  void aSiteKeepsItsLayoutAndAnotherCanTakeItsPlace() {
    try (Postgres server = RealTables.startServer(Postgres.Version.V18);
        Replication old =
            Replication.of(SCHEMA + "; ALTER TABLE history ENABLE ROW LEVEL SECURITY")) {
      LocalCluster cluster = old.cluster();
      String file = "--config=" + cluster.configFile();
      old.assertSame();
      old.replica()
          .execute(
              "SET default_transaction_read_only = off", "GRANT SELECT ON items TO pg_monitor");

      cluster.set("layout", "tables");
      assertThat(finish(cluster.command("check", file), 2)).contains("Layout versions.");
      assertThat(finish(cluster.command("reload", file), 2))
          .contains("has the layout \"versions\"");
      old.run().kill();
      old.run().restart();
      assertThat(finish(old.run(), 2)).contains("has the layout \"versions\"", "add a site");
      cluster.set("layout", "versions");
      old.run().restart();
      old.assertSameAfter("UPDATE items SET v = 2");

      Database next = server.createDatabase("next");
      cluster.set("sites.next.replica", next.uri());
      cluster.set("sites.next.layout", "tables");
      finish(cluster.command("reload", file, "--like=next=replica"), 0);
      assertThat(next.value("SELECT has_table_privilege('pg_monitor', 'items', 'SELECT')"))
          .isEqualTo("t");
      assertThat(SiteLayouts.of(next)).isEqualTo(Layout.TABLES);
      finish(cluster.command("cutoff", "create", "books"), 0);
      finish(cluster.command("cutoff", "drop", "books"), 0);

      finish(cluster.command("retire", "replica", "--yes"), 0);
      old.source().execute("UPDATE items SET v = 3");
      old.awaitRows(next, "TABLE total", "300");
      eventually(() -> assertThat(cluster.status().path("state").asText()).isEqualTo("following"));
    }
  }
}
