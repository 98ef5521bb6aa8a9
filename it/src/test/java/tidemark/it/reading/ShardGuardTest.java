package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.undoTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.reading.Sharded.ITEMS;
import static tidemark.it.reading.Sharded.refusalWithin;
import static tidemark.it.reading.Sharded.snapshotOf;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.core.ProblemException;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** A shard that cannot show the state at the head's LSN refuses. It never answers with less. */
class ShardGuardTest {

  @SideBySide
  @Test
  void aShardThatIsBehindRefusesEvenIfNoRowMatches() {
    try (Sharded sharded = Sharded.of(ITEMS)) {
      sharded.replication().assertSame();
      Postgres shard = sharded.shard(1).postgres();
      Disk disk = new Disk(shard.dataFolder());
      shard.pause();
      disk.keepImage();
      shard.resume();
      sharded.replication().assertSameAfter("INSERT INTO items SELECT k + 300, 1 FROM items");
      List<String> keys = sharded.keysOn(1, "items");
      String healthy = sharded.keysOn(2, "items").get(0);

      // With Tidemark gone, only the head and the shard are left to notice.
      sharded.replication().run().kill();
      shard.halt();
      disk.restoreImage();
      shard.restart();

      for (String query : queriesThatReach(keys)) {
        assertThat(refusal(sharded.head(), query)).as(query).isEqualTo("40001");
      }
      assertThat(sharded.head().rows("SELECT k FROM items WHERE k = " + healthy)).hasSize(1);
    }
  }

  @SideBySide
  @Test
  void aShardThatIsEmptyRefusesWithAnErrorToRetryOn() {
    try (Sharded sharded = Sharded.of(ITEMS)) {
      sharded.replication().assertSame();
      List<String> keys = sharded.keysOn(1, "items");

      Map<String, List<String>> answers = new HashMap<>();
      queriesThatReach(keys).forEach(query -> answers.put(query, sorted(sharded.head(), query)));
      sharded.shard(1).postgres().halt();
      sharded.shard(1).wipe();
      sharded.shard(1).postgres().restart();

      // Once Tidemark has found it. It is the only copy, so there is no other to move to.
      eventually(
          () ->
              assertThat(queriesThatReach(keys))
                  .extracting(query -> refusal(sharded.head(), query))
                  .allMatch(List.of("40001", "")::contains));

      // It may have been filled again by now, but must never answer with less.
      answers.forEach(
          (query, right) -> {
            try {
              assertThat(sorted(sharded.head(), query)).as(query).isEqualTo(right);
            } catch (ProblemException refused) {
              assertThat(((SQLException) refused.getCause()).getSQLState())
                  .matches("40001|08...|57P..");
            }
          });
    }
  }

  @SideBySide
  @Test
  void aShardThatHasCollectedPastASnapshotRefusesEvenIfNoRowMatches() throws SQLException {
    try (Sharded sharded = Sharded.of(ITEMS, "apply.retention", "1s");
        Connection reader = snapshotOf(sharded);
        Statement old = reader.createStatement()) {
      List<String> keys = sharded.keysOn(1, "items");
      sharded.replication().assertSameAfter("UPDATE items SET v = 1");
      Database shard = sharded.shard(1).database();
      String undo = undoTable(shard, "items");
      eventually(() -> assertThat(shard.value("SELECT count(*) FROM " + undo)).isEqualTo("0"));

      for (String query : queriesThatReach(keys)) {
        assertThat(refusalWithin(old, query)).as(query).isEqualTo("40001");
      }
    }
  }

  @SideBySide
  @Test
  void aSnapshotWithinTheRetentionSeesItsStateOnShardsThatItMeetsLater() throws SQLException {
    try (Sharded sharded = Sharded.of(ITEMS, "apply.retention", "1000s");
        Connection reader = snapshotOf(sharded);
        Statement old = reader.createStatement()) {
      sharded
          .replication()
          .assertSameAfter(
              "UPDATE items SET v = 1",
              "DELETE FROM items WHERE k > 200",
              "UPDATE items SET k = -k");

      try (ResultSet seen =
          old.executeQuery("SELECT (count(*), sum(v), min(k))::text FROM items")) {
        seen.next();
        assertThat(seen.getString(1)).isEqualTo("(300,0,1)");
      }
    }
  }

  @SideBySide
  @Test
  void aShardAtAnothersAddressRefusesTheHead() {
    try (Sharded sharded = Sharded.of(ITEMS)) {
      sharded.replication().assertSame();
      List<String> keys = sharded.keysOn(1, "items");
      sharded.replication().run().kill();

      sharded
          .head()
          .execute(
              "ALTER SERVER tidemark_1 OPTIONS (SET port '%d')"
                  .formatted(sharded.shard(2).postgres().port()));

      for (String query : queriesThatReach(keys)) {
        assertThat(refusal(sharded.head(), query)).as(query).isEqualTo("08001");
      }
    }
  }

  /** For these, PostgreSQL fetches whole rows, with the guard's own columns. */
  @SideBySide
  @Test
  void aReaderChangesItsOwnTableByReplicatedOnesUnlessAShardRefuses() {
    Database source = Servers.newDatabase();
    source.execute(ITEMS, "CREATE TABLE unsplit AS TABLE items");
    Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
    try (Sharded sharded =
        Sharded.of(
            source,
            site,
            cluster -> cluster.plan(Map.of("public.items", "0-11", "public.unsplit", "1")))) {
      sharded.replication().assertSame();
      Database head = sharded.head();
      head.execute("CREATE TABLE mine AS SELECT generate_series(299, 302) AS id, 0 AS n");
      String update = "UPDATE mine SET n = n + k FROM %s WHERE k = id";

      head.execute(
          update.formatted("items"),
          update.formatted("unsplit"),
          "DELETE FROM mine USING items WHERE k = id AND k < 300");
      assertThat(head.rows("TABLE mine")).containsExactlyInAnyOrder("300|600", "301|0", "302|0");

      sharded.replication().run().kill();
      sharded.shard(1).database().execute("UPDATE tidemark_data.shard SET collected = 1e18");
      for (String table : List.of("items", "unsplit")) {
        assertThat(refusal(head, update.formatted(table) + " AND v < 0"))
            .as(table)
            .isEqualTo("40001");
      }
    }
  }

  /** Each needs the shard that has these keys, though most would find nothing there. */
  private static List<String> queriesThatReach(List<String> keys) {
    return List.of(
        "SELECT * FROM items WHERE k = " + keys.get(0),
        "SELECT * FROM items WHERE k = " + keys.get(keys.size() - 1),
        "SELECT * FROM items WHERE k = " + keys.get(0) + " AND v = -1",
        "SELECT * FROM items WHERE k > 100000",
        "SELECT * FROM items WHERE v IS NULL",
        "SELECT count(*) FROM items",
        "SELECT * FROM tidemark.fan_out('items', 'SELECT count(*) FROM shard WHERE v < 0') AS (n int8)",
        "SELECT * FROM (VALUES (-1)) one (v) LEFT JOIN items USING (v)");
  }

  private static List<String> sorted(Database head, String query) {
    return head.rows(query).stream().sorted().toList();
  }
}
