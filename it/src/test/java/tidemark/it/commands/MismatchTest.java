package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Scratch;

/**
 * A file, a data directory, a replica and a source that do not belong together: every command that
 * changes something exits with 2, says which disagree, and has changed nothing.
 */
class MismatchTest {
  private static final String TABLE = "CREATE TABLE t (k int PRIMARY KEY)";

  private static final List<String> COMMANDS =
      List.of(
          "promote --yes", "pause", "resume", "resync t", "resync --all --yes", "destroy --yes");

  private static final String SOURCE_STATE =
      """
      SELECT slot_name::text FROM pg_replication_slots WHERE database = current_database() AND NOT temporary
      UNION ALL SELECT evtname FROM pg_event_trigger UNION ALL SELECT reset_val FROM pg_settings WHERE name = 'default_transaction_read_only'
      UNION ALL SELECT datacl::text FROM pg_database WHERE datname = current_database() ORDER BY 1
      """;

  private static final String REPLICA_STATE =
      """
      SELECT id, attempt, queues, requested, to_regclass('tidemark.promotion'), (SELECT max(number) FROM tidemark_data.catalog)
      FROM tidemark_data.setup, tidemark_data.full_resync
      """;

  @SideBySide
  @Test
  void theFileOrTheDatabasesOfAnotherRun() throws IOException {
    try (Replication one = Replication.of(TABLE);
        Replication other = Replication.of(TABLE);
        Scratch scratch = Scratch.create("mismatch")) {
      one.catchUp();
      other.catchUp();
      String directory = "--data-dir=" + one.cluster().dataFolder("run");
      String file = "--config=" + other.cluster().configFile();
      String runFile = Files.readString(one.cluster().dataFolder("run").resolve("run.json"));
      List<Object> before = state(one, other);

      for (String command :
          with(COMMANDS, "promote --yes --source-lost", "wait", "wait --lsn 0/1")) {
        assertThat(refused(scratch, command, file, directory))
            .contains("name different databases", one.replica().name(), other.replica().name());
      }
      one.assertSameAfter("INSERT INTO t VALUES (1)");

      one.run().kill();
      other.run().kill();
      assertThat(refused(scratch, "run", file, directory)).contains("belongs to another replica");
      assertThat(refused(scratch, "run", file, directory, "--replica=" + one.replica().uri()))
          .contains("source is not the one");
      String slot =
          other.source().value("SELECT min(nspname) FROM pg_namespace WHERE nspname ^@ 'tidemark'");
      assertThat(refused(scratch, "destroy --yes", directory, "--slot=" + slot))
          .contains("is not that of this data directory");
      assertThat(one.cluster().dataFolder("run").resolve("run.json")).hasContent(runFile);
      assertThat(state(one, other)).isEqualTo(before);
    }
  }

  @SideBySide
  @Test
  void aClusterFileWithAnotherSourceOrAnotherReplica() throws IOException, SQLException {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    ClusterShape alone = ClusterShape.parse("coordination+queue+capture+gate+apply");
    try (Replication one =
            Replication.between(source, Servers.newDatabase(), cluster -> cluster.shape(alone));
        Replication other = Replication.of(TABLE);
        Scratch scratch = Scratch.create("mismatch")) {
      one.catchUp();
      other.catchUp();
      List<Object> before = state(one, other);
      String own = Files.readString(one.cluster().configFile());
      String otherSource = own.replace(source.uri(), other.source().uri());
      String otherBoth = otherSource.replace(one.replica().uri(), other.replica().uri());

      for (String command : with(COMMANDS, "wait")) {
        if (command.startsWith("destroy")) {
          one.assertSameAfter("INSERT INTO t VALUES (1)");
          one.cluster().nodes().get(0).kill();
          other.run().kill();
        }
        assertThat(refused(scratch, command, file(scratch, otherSource)))
            .contains("source is not the one");
      }
      String node = one.cluster().nodes().get(0).name();
      for (String command : with(COMMANDS, "promote --yes --source-lost", "node --name=" + node)) {
        assertThat(refused(scratch, command, file(scratch, otherBoth)))
            .contains(one.cluster().dataFolder(node).toString(), other.replica().uri());
      }
      assertRefusesOneThatAnswersLate(other.replica(), scratch, file(scratch, otherBoth));
      assertThat(one.cluster().dataFolder(node).resolve("queue")).exists();
      assertThat(state(one, other)).isEqualTo(before);
    }
  }

  /** The first check does not wait for a server that hangs. */
  private static void assertRefusesOneThatAnswersLate(
      Database replica, Scratch scratch, String file) throws SQLException {
    ChildProcess command;
    try (OpenTransaction hang = OpenTransaction.on(replica, "BEGIN; LOCK tidemark_data.setup")) {
      command = Commands.start(scratch, "late", List.of("promote", "--yes", "--source-lost", file));
      String past =
          "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'tidemark promote'";
      Replication.eventually(() -> assertThat(replica.rows(past)).isNotEmpty());
    }
    assertThat(finish(command, 2)).contains("belongs to another replicator");
  }

  private static List<String> with(List<String> commands, String... more) {
    return Stream.concat(commands.stream(), Stream.of(more)).toList();
  }

  private static String file(Scratch scratch, String text) throws IOException {
    Path file = scratch.folder().resolve("mixed.toml");
    return "--config=" + Files.writeString(file, text);
  }

  private static List<Object> state(Replication... replications) {
    return Stream.of(replications)
        .<Object>flatMap(
            each -> Stream.of(each.source().rows(SOURCE_STATE), each.replica().rows(REPLICA_STATE)))
        .toList();
  }

  private static String refused(Scratch scratch, String command, String... options) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    arguments.addAll(List.of(options));
    return finish(Commands.start(scratch, "command-" + System.nanoTime(), arguments), 2);
  }
}
