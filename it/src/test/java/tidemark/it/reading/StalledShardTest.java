package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;

/** While one shard is stalled, another may be past schema changes. */
class StalledShardTest {
  @SideBySide
  @Test
  void readersGoOnGettingTheLastWholeState() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE slow (k int PRIMARY KEY); CREATE TABLE mark (k int)",
        "CREATE TABLE holds (k int PRIMARY KEY, a varchar(5), b text); INSERT INTO holds VALUES (1, 'a', 'b')",
        "CREATE TABLE doomed (k int PRIMARY KEY); INSERT INTO doomed VALUES (7)");
    Map<String, String> plan =
        Map.of("public.slow", "1", "public.holds", "0", "public.doomed", "0");
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication = Replication.between(source, site, it -> it.plan(plan))) {
      replication.catchUp();
      Database head = replication.replica();
      Database ahead = site.copies().get(0).database();
      try (OpenTransaction stall = stall(site)) {
        source.execute(
            "INSERT INTO slow VALUES (1)",
            "ALTER TABLE holds DROP b; UPDATE holds SET a = 'new'; DROP TABLE doomed",
            "ALTER TABLE holds RENAME a TO b; INSERT INTO holds VALUES (2, 'more')");
        awaitChangesSoFar(source, ahead, "first");
        assertThat(head.rows("SELECT k || a || b FROM holds")).containsExactly("1ab");
        assertThat(head.rows("TABLE doomed")).containsExactly("7");

        source.execute("ALTER TABLE holds ALTER b TYPE varchar(9)");
        awaitChangesSoFar(source, ahead, "second");
        assertThat(head.rows("SELECT k || a || b FROM holds")).containsExactly("1ab");

        source.execute("ALTER TABLE holds ALTER b TYPE bpchar");
        awaitChangesSoFar(source, ahead, "third");
        assertThat(refusal(head, "TABLE holds"))
            .as("a cast back would drop trailing spaces")
            .isEqualTo("40001");
        assertThat(ahead.rows("TABLE tidemark.quarantined")).isEmpty();
        stall.execute("COMMIT");
      }
      replication.assertSame();
    }
  }

  @SideBySide
  @Test
  void rowsThatAShardHasSkippedAreNotServedWhenItsQuarantineEnds() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE slow (k int PRIMARY KEY); CREATE TABLE mark (k int)",
        "CREATE TABLE holds (k int PRIMARY KEY); INSERT INTO holds VALUES (1)");
    Map<String, String> plan = Map.of("public.slow", "1", "public.holds", "0");
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication =
            Replication.between(
                source,
                site,
                it -> Replication.continuing(it.plan(plan).set("apply.evict-after", "1h")))) {
      replication.catchUp();
      Database ahead = site.copies().get(0).database();
      ahead.execute("ALTER TABLE " + storage(ahead, "holds") + " ADD CHECK (k < 2)");
      finish(replication.cluster().command("pause"), 0);
      source.execute("INSERT INTO holds VALUES (2)");
      Lsn skipped = replication.sourceLsn();
      try (OpenTransaction stall = stall(site)) {
        source.execute("ALTER TABLE slow ADD v int", "DROP TABLE holds");
        finish(replication.cluster().command("resume"), 0);
        awaitChangesSoFar(source, ahead, "first");
        replication.cluster().awaitLsn(skipped, Replication.TIMEOUT);

        assertThat(refusal(replication.replica(), "TABLE holds")).isEqualTo("40001");
        stall.execute("COMMIT");
      }
    }
  }

  private static OpenTransaction stall(Site site) throws SQLException {
    Database copy = site.copies().get(1).database();
    return OpenTransaction.on(copy, "BEGIN; LOCK " + storage(copy, "slow") + " IN SHARE MODE");
  }

  private static String storage(Database copy, String table) {
    return copy.value(
        "SELECT oid::regclass FROM pg_class WHERE relname ~ '^current_" + table + "_'");
  }

  private static void awaitChangesSoFar(Database source, Database copy, String mark) {
    source.execute("ALTER TABLE mark ADD mark_" + mark + " int");
    String seen = "SELECT FROM pg_attribute WHERE attname = 'mark_" + mark + "'";
    eventually(() -> assertThat(copy.rows(seen)).isNotEmpty());
  }
}
