package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.OpenTransaction.HOLD_PUBLISHING;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.reading.Sharded.ITEMS;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.OldSources;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;

/** A dump of a table without its storage would have no rows. Any pg_dump can read release 15. */
class PartialDumpTest {
  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void itFailsAndOtherDumpsWork(int heads) {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    try (Scratch scratch = Scratch.create("dump");
        Site site =
            Site.start(
                new Site.Layout(1, 1, heads, false), () -> Servers.small(Postgres.Version.V15));
        Replication replication = Replication.between(source, site, cluster -> cluster)) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE TABLE mine AS SELECT 4711");

      for (String choice : List.of("-t items", "-a -t items", "-n public", "-t items -t *.s*")) {
        assertThat(finish(dump(scratch, replica, choice), 1)).contains("would have no rows");
      }
      for (String choice : List.of("-t mine", "-n public -T items")) {
        assertThat(finish(dump(scratch, replica, choice), 0)).contains("4711");
      }
      // A head's rows are on its shards.
      assertThat(finish(dump(scratch, replica, "-a"), heads))
          .contains(heads == 0 ? "4711" : "would have no rows");
      assertThat(
              replica.value(
                  "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'items'::regclass"))
          .contains("'guard'");

      replica.execute("ALTER DATABASE " + replica.name() + " SET tidemark.allow_partial_dump = on");
      assertThat(finish(dump(scratch, replica, "-s -t items"), 0)).contains("CREATE VIEW");
      assertThat(finish(dump(scratch, replica, "-a"), 0)).contains("4711");
    }
  }

  /** The upgrade step for an installation whose role was no superuser, and then a restore. */
  @SideBySide
  @Test
  void soItDoesOnceTheRoleIsASuperuserAndAfterARestore() {
    Database source = Servers.newDatabase();
    source.execute(ITEMS, "CREATE TABLE parent (k int); CREATE TABLE child () INHERITS (parent)");
    try (Scratch scratch = Scratch.create("dump");
        Postgres server = Servers.small(Postgres.Version.V15)) {
      Database replica = server.createDatabase("copy");
      replica.execute("CREATE ROLE keeper LOGIN; ALTER DATABASE copy OWNER TO keeper");
      String uri = replica.uri().replace("postgres@", "keeper@");
      try (Replication replication =
          Replication.between(
              source, replica, cluster -> cluster.set("replica", uri).accept("plain-role"))) {
        replication.catchUp();
        replication.run().stop();
        replica.execute("ALTER ROLE keeper SUPERUSER");
        replication.run().restart();
        replication.assertSameAfter("INSERT INTO child VALUES (1)");
      }
      assertThat(replica.rows("SELECT evtname FROM pg_event_trigger")).hasSize(4);
      assertThat(Replication.refusal(replica, "TABLE ONLY parent")).isEqualTo("0A000");
      assertPartialDumpsFail(scratch, replica);

      String file = scratch.folder().resolve("whole.dump").toString();
      finish(dump(scratch, replica, "-Fc -f " + file), 0);
      Database restored = server.createDatabase("restored");
      List<String> restore =
          List.of(Tools.require("pg_restore").toString(), "-j2", "-d", restored.uri(), file);
      finish(ChildProcess.start(scratch, "pg_restore", restore), 0);
      assertPartialDumpsFail(scratch, restored);
    }
  }

  private static void assertPartialDumpsFail(Scratch scratch, Database database) {
    for (String choice :
        List.of(
            "-t items",
            "-a -t items",
            "-a -t parent --inserts",
            "--section=data -t items",
            "--enable-row-security -a -n public",
            "-N tidemark*")) {
      assertThat(finish(dump(scratch, database, choice), 1)).contains("would have no rows");
    }
  }

  /** The rename is made and not yet published, so a placeholder has the table's name. */
  @SideBySide
  @Test
  void soItDoesOnAPlaceholder() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    try (Scratch scratch = Scratch.create("dump");
        Replication replication =
            Replication.between(source, Servers.newDatabase(Postgres.Version.V15));
        Connection holder = replication.replica().connect();
        Statement hold = holder.createStatement()) {
      replication.catchUp();
      Database replica = replication.replica();
      hold.execute(HOLD_PUBLISHING);
      source.execute("ALTER TABLE items RENAME TO things");
      eventually(() -> assertThat(replica.rows("TABLE tidemark_data.freed_names")).isNotEmpty());

      assertThat(finish(dump(scratch, replica, "-t items"), 1)).contains("would have no rows");

      String file = scratch.folder().resolve("whole.dump").toString();
      finish(dump(scratch, replica, "-Fc -f " + file), 0);
      String restored = Servers.newDatabase(Postgres.Version.V15).uri();
      List<String> restore =
          List.of(Tools.require("pg_restore").toString(), "-1", "-d", restored, file);
      finish(ChildProcess.start(scratch, "pg_restore", restore), 0);
    }
  }

  /** A user's view stays on a former view once a column is dropped. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWholeDumpWithAFormerViewCanBeRestored(boolean promoted) {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    try (Scratch scratch = Scratch.create("dump");
        Postgres server = Servers.small(Postgres.Version.V15);
        Replication replication = Replication.between(source, server.createDatabase("copy"))) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE VIEW mine AS SELECT k FROM items");
      replication.assertSameAfter("ALTER TABLE items DROP v");
      assertThat(replica.rows("TABLE mine")).isNotEmpty();

      if (promoted) {
        finish(replication.cluster().command("promote", "--yes"), 0);
        OldSources.reopen(source);
      }
      Database restored = server.createDatabase("restored");
      String file = scratch.folder().resolve("dump.sql").toString();
      List<String> dump = List.of(Tools.require("pg_dump").toString(), "-f", file, replica.uri());
      finish(ChildProcess.start(scratch, "pg_dump", dump), 0);
      List<String> restore =
          List.of(
              Tools.require("psql").toString(),
              "-v",
              "ON_ERROR_STOP=1",
              "-f",
              file,
              restored.uri());
      finish(ChildProcess.start(scratch, "psql", restore), 0);
      assertThat(restored.value("SELECT 'mine'::regclass")).isEqualTo("mine");
      if (promoted) {
        assertThat(restored.rows("TABLE mine"))
            .containsExactlyInAnyOrderElementsOf(source.rows("SELECT k FROM items"));
      }
    }
  }

  private static ChildProcess dump(Scratch scratch, Database database, String choice) {
    List<String> command = new ArrayList<>(List.of(Tools.require("pg_dump").toString()));
    command.addAll(List.of(choice.split(" ", -1)));
    command.add(database.uri());
    return ChildProcess.start(scratch, "pg_dump" + choice.replaceAll("[ /]", ""), command);
  }
}
