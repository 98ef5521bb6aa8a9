package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.io.IOException;
import java.sql.SQLException;
import java.util.function.Supplier;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** {@code run} with a new data directory. */
class FreshStartTest {
  private static final String SLOTS =
      "SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND NOT temporary";

  /** Fails on a copy that is not. */
  private static final String WHOLE = "SELECT 1 / count(setup) FROM tidemark_data.setup";

  @SideBySide
  @Test
  void runWaitsForADatabaseThatIsDown() {
    try (Postgres server = Site.smallServer()) {
      Database replica = server.createDatabase("copy");
      server.stop();
      try (Replication replication = Replication.between(source(), replica)) {
        eventually(() -> assertThat(replication.run().log()).contains("cannot use the replica"));
        assertThat(replication.run().stop()).isZero();
        assertThat(replication.cluster().dataFolder("run")).doesNotExist();

        int seen = replication.run().log().length();
        replication.run().restart();
        eventually(
            () ->
                assertThat(replication.run().log().substring(seen))
                    .contains("cannot use the replica"));
        server.restart();
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void runWaitsForADatabaseThatHasNoRoomForASession() {
    try (Postgres server = Site.smallServer()) {
      Database replica = server.createDatabase("copy");
      replica.execute(
          "CREATE ROLE limited LOGIN CONNECTION LIMIT 0; ALTER DATABASE copy OWNER TO limited");
      String uri = replica.uri().replace("postgres@", "limited@");
      try (Replication replication =
          Replication.between(
              source(), replica, cluster -> cluster.set("replica", uri).accept("plain-role"))) {
        eventually(() -> assertThat(replication.run().log()).contains("too many connections"));
        replica.execute("ALTER ROLE limited CONNECTION LIMIT -1");
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void aSlotThatWasLeftForThisReplicaIsNamedUntilItIsGone() throws IOException {
    Database source = source();
    try (Postgres server = Site.smallServer();
        Replication replication = Replication.between(source, server.createDatabase("copy"))) {
      replication.catchUp();
      String slot = source.value(SLOTS);
      replication.run().kill();
      PathUtils.delete(replication.cluster().dataFolder("run"));
      server
          .database("postgres")
          .execute("DROP DATABASE copy WITH (FORCE)", "CREATE DATABASE copy");

      replication.run().restart();

      replication.assertSame();
      Supplier<String> warnings = () -> replication.cluster().status().path("warnings").toString();
      eventually(
          () ->
              assertThat(warnings.get())
                  .contains("the source still has slot " + slot, "tidemark destroy"));
      assertThat(replication.run().log())
          .contains("the source still has slot " + slot, "tidemark destroy");
      assertThat(source.rows(SLOTS)).hasSize(2).contains(slot);
      finish(
          replication
              .cluster()
              .command("destroy", "--yes", "--source=" + source.uri(), "--slot=" + slot),
          0);
      eventually(() -> assertThat(warnings.get()).doesNotContain(slot));
      replication.assertSameAfter(
          "CREATE TABLE later (k int PRIMARY KEY); INSERT INTO later VALUES (1)");
      assertThat(source.rows(SLOTS)).hasSize(1).doesNotContain(slot);
    }
  }

  @SideBySide
  @Test
  void aReplicaThatIsLostInItsFirstSyncLeavesNoSlotBehind() throws SQLException {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)");
      // The slot's snapshot has to wait for this transaction.
      try (OpenTransaction open = OpenTransaction.on(source, "BEGIN; SELECT pg_current_xact_id()");
          Replication replication = Replication.between(source, server.createDatabase("copy"))) {
        eventually(() -> assertThat(source.rows(SLOTS)).isNotEmpty());
        replication.run().kill();
        server
            .database("postgres")
            .execute("DROP DATABASE copy WITH (FORCE)", "CREATE DATABASE copy");
        open.execute("COMMIT");

        replication.run().restart();

        replication.assertSame();
        assertThat(source.rows("SELECT nspname FROM pg_namespace WHERE nspname ^@ 'tidemark'"))
            .containsExactlyInAnyOrder(
                source.value(SLOTS), source.value(SLOTS) + "_notes", "tidemark_cutoff");
        assertThat(source.rows(SLOTS)).hasSize(1);
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondSiteOutlastsTheNodeAndTheFirstCopy(boolean isAway) throws IOException {
    Database source = source();
    try (Postgres server = Site.smallServer();
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            Replication.between(source, server.createDatabase("copy"), it -> it.site(other))) {
      Site.Server far = other.servers().get(0);
      awaitRows(replication, far.database(), "1");
      replication.run().kill();
      PathUtils.delete(replication.cluster().dataFolder("run"));
      server
          .database("postgres")
          .execute("DROP DATABASE copy WITH (FORCE)", "CREATE DATABASE copy");
      source.execute("INSERT INTO t VALUES (2)");
      if (isAway) {
        far.postgres().stop();
      }

      replication.run().restart();
      if (isAway) {
        eventually(() -> assertThat(replication.run().log()).contains("may belong to"));
        far.postgres().restart();
      }

      awaitRows(replication, far.database(), "1", "2");
      replication.assertSame();
      assertThat(source.rows(SLOTS)).hasSize(1);
    }
  }

  @SideBySide
  @Test
  void aFirstCopyAtANewAddressDoesNotLeaveTheSecondSiteBehind() throws IOException {
    Database source = source();
    try (Postgres server = Site.smallServer();
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            Replication.between(source, server.createDatabase("copy"), it -> it.site(other))) {
      Database far = other.servers().get(0).database();
      awaitRows(replication, far, "1");
      String slot = source.value(SLOTS);
      replication.run().kill();
      PathUtils.delete(replication.cluster().dataFolder("run"));
      Replication.awaitUnreadSlot(source);
      Database moved = server.createDatabase("moved");
      replication.cluster().set("replica", moved.uri());
      source.execute("INSERT INTO t VALUES (2)");

      replication.run().restart();

      eventually(() -> assertThat(replication.run().log()).contains("which was not made for"));
      assertThat(source.rows(SLOTS)).containsExactly(slot);
      assertThat(moved.value("SELECT to_regnamespace('tidemark') IS NULL")).isEqualTo("t");
      assertThat(finish(replication.cluster().command("check"), 0))
          .contains("which was not made for");
    }
  }

  @SideBySide
  @Test
  void checkNamesAHeadAndACopyThatAreLeftFromBeforeDestroy() {
    try (Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer);
        Replication replication = Replication.between(source(), site, it -> it)) {
      replication.assertSame();
      Site.Server spare = site.copies().get(1);
      eventually(() -> assertThat(refusal(spare.database(), WHOLE)).isEmpty());
      replication.run().stop();
      finish(replication.cluster().command("destroy", "--yes"), 0);
      Site.Server first = site.copies().get(0);
      first.postgres().halt();
      first.wipe();
      first.postgres().restart();

      assertThat(
              finish(
                  replication
                      .cluster()
                      .command("check", "--config=" + replication.cluster().configFile()),
                  2))
          .contains("belongs to a Tidemark that the source does not have", "2 problems");
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void aHeadOutlastsTheNodeAndTheFirstCopy(int shards, int copies) throws IOException {
    Database source = source();
    try (Site site = Site.start(new Site.Layout(shards, copies, 1, false), Site::smallServer);
        Replication replication = Replication.between(source, site, it -> it)) {
      replication.assertSame();
      for (Site.Server copy : site.copies()) {
        eventually(() -> assertThat(refusal(copy.database(), WHOLE)).isEmpty());
      }
      replication.run().kill();
      PathUtils.delete(replication.cluster().dataFolder("run"));
      Site.Server first = site.copies().get(0);
      first.postgres().halt();
      first.wipe();
      first.postgres().restart();
      source.execute("INSERT INTO t VALUES (2)");

      replication.run().restart();

      awaitRows(replication, replication.replica(), "1", "2");
      assertThat(source.rows(SLOTS)).hasSize(1);
    }
  }

  private static void awaitRows(Replication replication, Database server, String... rows) {
    replication.awaitRows(server, "TABLE t ORDER BY k", rows);
  }

  private static Database source() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)");
    return source;
  }
}
