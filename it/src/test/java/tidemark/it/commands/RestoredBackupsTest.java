package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** What is done to a restored backup leaves the original alone. */
class RestoredBackupsTest {
  private static final String SLOTS =
      "SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND NOT temporary";

  @SideBySide
  @Test
  void aRestoredHeadDoesNotPromoteTheCopiesOfTheOriginal() {
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication = Replication.between(source(), site, it -> it)) {
      replication.assertSame();
      Site.Server head = site.heads().get(0);
      String uri = restore(replication, head.postgres(), head.database().name()).uri();

      assertThat(
              finish(
                  replication
                      .cluster()
                      .command("promote", "--yes", "--source-lost", "--replica=" + uri),
                  1))
          .contains(
              "a running Tidemark feeds without it", site.copies().get(1).postgres().port() + "/");
      replication.assertSameAfter("INSERT INTO t VALUES (2)");

      // A gate that is gone leaves sessions on the copies, and none on a head that has restarted.
      replication.run().pause();
      head.postgres().stop();
      head.postgres().restart();
      finish(
          replication
              .cluster()
              .command("promote", "--yes", "--source-lost", "--replica=" + head.database().uri()),
          0);
      assertThat(refusal(site.copies().get(0).database(), "INSERT INTO t VALUES (3)")).isEmpty();
      replication.run().kill();
    }
  }

  @SideBySide
  @Test
  void aTidemarkOnARestoredReplicaLeavesTheSlotOfTheOriginal() {
    Database source = source();
    try (Postgres server = Site.smallServer();
        Replication original = Replication.between(source, server.createDatabase("copy"))) {
      original.assertSame();
      String slot = source.value(SLOTS);
      try (Replication second = Replication.between(source, restore(original, server, "copy"))) {
        String refusal = "another Tidemark is reading replication slot " + slot;
        eventually(() -> assertThat(second.run().log()).contains(refusal));
        assertThat(finish(second.cluster().command("resync", "--all", "--yes", "--no-wait"), 1))
            .contains(refusal);
        assertThat(finish(second.cluster().command("check"), 2)).contains(refusal);

        // So looks a replica that has moved, while it is rebuilt. Only a node can tell them apart.
        second.run().kill();
        second.replica().execute("UPDATE tidemark_data.setup SET setup = NULL");
        assertThat(finish(second.cluster().command("check"), 0)).doesNotContain(refusal);
        int logged = second.run().log().length();
        second.run().restart();
        eventually(() -> assertThat(second.run().log().substring(logged)).contains(refusal));

        original.assertSameAfter("INSERT INTO t VALUES (2)");
        assertThat(source.rows(SLOTS)).containsExactly(slot);
      }
    }
  }

  @SideBySide
  @Test
  void norDoesItTakeAnIdleSlotUnlessItIsToldTo() {
    Database source = source();
    try (Postgres server = Site.smallServer();
        Replication original = Replication.between(source, server.createDatabase("copy"))) {
      original.assertSame();
      String slot = source.value(SLOTS);
      original.run().stop();
      server.database("postgres").execute("CREATE DATABASE restored TEMPLATE copy");
      Replication.awaitUnreadSlot(source);
      Database restored = server.database("restored");
      try (Replication second = Replication.between(source, restored)) {
        String refusal = "slot %s may be needed by another Tidemark".formatted(slot);
        eventually(
            () ->
                assertThat(second.run().log()).containsPattern(refusal + "|following the source"));
        assertThat(second.run().log()).contains(refusal);
        assertThat(finish(second.cluster().command("resync", "--all", "--yes", "--no-wait"), 1))
            .contains(refusal);
        assertThat(source.rows(SLOTS + " AND NOT active")).containsExactly(slot);

        second.run().kill();
        assertThat(finish(second.cluster().command("destroy", "--yes"), 1)).contains(refusal);
        assertThat(source.rows(SLOTS)).containsExactly(slot);
        String entry = "moved-replica:" + second.cluster().config().replica().location();
        assertThat(second.run().log()).contains(entry);
        second.cluster().set("accept", "[\"%s\"]".formatted(entry));
        second.run().restart();
        second.assertSameAfter("INSERT INTO t VALUES (2)");
      }
    }
  }

  private static Database restore(Replication original, Postgres server, String name) {
    original.run().stop();
    server.stop();
    server.restart();
    server.database("postgres").execute("CREATE DATABASE restored TEMPLATE " + name);
    original.run().restart();
    original.assertSameAfter("UPDATE t SET k = k");
    return server.database("restored");
  }

  private static Database source() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)");
    return source;
  }
}
