package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.role.DataDir;
import tidemark.node.role.KnownDirection;

/** For how long the databases' record of a switchover decides which of them is the source. */
class RememberedDirectionTest {
  private static final Postgres.Version VERSION = Postgres.Version.DEFAULT;

  @SideBySide
  @Test
  void itEndsWithItsReplicator(@TempDir Path desk) throws IOException {
    try (Drill drill = new Drill(VERSION, VERSION)) {
      drill.follow("");
      drill.switchOver("--no-verify");
      // This keeps the schema that has the record.
      drill.second().execute("CREATE VIEW position AS SELECT tidemark.consistent_lsn()");
      drill.cluster().nodes().get(0).stop();
      Replication.awaitUnreadSlot(drill.second());
      Config file = drill.cluster().config();
      assertThat(KnownDirection.forCommand(file, () -> desk).source()).isEqualTo(file.replica());

      // The machine of a node that was down meanwhile.
      new DataDir(desk.resolve("behind")).close();
      Config cluster =
          file.withMembers(
              List.of(
                  DataDir.member(desk.resolve("behind"), 1),
                  DataDir.member(desk.resolve("elsewhere"), 2)));
      assertThat(KnownDirection.forCommand(cluster, () -> desk).source()).isEqualTo(file.replica());

      assertKnowsAPrimaryThatHasMoved(drill, file, drill.cluster().dataFolder("run"));

      finish(drill.cluster().command("destroy", "--yes"), 0);
      drill.serverOf(drill.first()).database("postgres").execute("DROP DATABASE bank WITH (FORCE)");

      assertThat(KnownDirection.forCommand(file, () -> desk).source()).isEqualTo(file.source());
    }
  }

  /** By its addresses, each file is one in the old direction whose former source has moved. */
  private static void assertKnowsAPrimaryThatHasMoved(Drill drill, Config file, Path dataDir) {
    Postgres server = drill.serverOf(drill.second());
    Config moved = file(server.database("moved"), drill.second());
    server
        .database("postgres")
        .execute(
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = 'bank'",
            "CREATE DATABASE moved TEMPLATE bank");
    assertThat(KnownDirection.forCommand(moved, () -> dataDir).source())
        .as("beside a clone")
        .isEqualTo(file.replica());

    server
        .database("postgres")
        .execute("ALTER DATABASE bank RENAME TO aside", "CREATE DATABASE bank");
    assertThat(KnownDirection.forCommand(moved, () -> dataDir).source()).isEqualTo(moved.source());
    assertThat(new KnownDirection(dataDir, moved).applyTo(moved)).isEqualTo(moved);

    try (CuttableProxy address = new CuttableProxy(drill.first()::port)) {
      Config reversed = file(new Database(address.port(), "bank"), drill.second());
      assertThat(KnownDirection.forCommand(reversed, () -> dataDir).source())
          .as("the former source has moved")
          .isEqualTo(file.replica());
    }
    server
        .database("postgres")
        .execute(
            "DROP DATABASE moved WITH (FORCE)",
            "DROP DATABASE bank WITH (FORCE)",
            "ALTER DATABASE aside RENAME TO bank");
  }

  private static Config file(Database source, Database replica) {
    return ConfigFile.defaults(DatabaseUri.parse(source.uri()), DatabaseUri.parse(replica.uri()));
  }

  @SideBySide
  @Test
  void itLastsUntilAPromotionHasEnded(@TempDir Path desk) {
    try (Drill drill = new Drill(VERSION, VERSION)) {
      drill.follow("");
      drill.switchOver("--no-verify");
      drill.serverOf(drill.second()).halt();
      finish(drill.cluster().command("promote", "--source-lost", "--yes"), 0);
      Config file = drill.cluster().config();
      assertThat(KnownDirection.forCommand(file, () -> desk).source()).isEqualTo(file.source());

      // As a promotion that is killed leaves it.
      drill
          .first()
          .execute(
              "UPDATE tidemark.promotion_step SET done = false WHERE number = (SELECT max(number) FROM tidemark.promotion_step)");

      assertThat(KnownDirection.forCommand(file, () -> desk).source()).isEqualTo(file.replica());
    }
  }
}
