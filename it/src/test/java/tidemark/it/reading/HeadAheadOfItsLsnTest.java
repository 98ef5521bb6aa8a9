package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.reading.Sharded.refusalWithin;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;

/**
 * A head takes many schema changes in one step, and may then have to publish an LSN that lies among
 * them: after it was a spare, or when a shard comes back with an old disk.
 */
class HeadAheadOfItsLsnTest {
  private static final String SCHEMA =
      """
      CREATE TABLE blue (k int PRIMARY KEY, v text); INSERT INTO blue VALUES (1, 'born blue');
      CREATE TABLE green (k int PRIMARY KEY, v text); INSERT INTO green VALUES (1, 'born green');
      CREATE SCHEMA one; CREATE TABLE one.t AS TABLE blue; ALTER TABLE one.t ADD PRIMARY KEY (k);
      CREATE SCHEMA two; CREATE TABLE two.t AS TABLE green; ALTER TABLE two.t ADD PRIMARY KEY (k);
      CREATE TABLE pair (k int PRIMARY KEY, a text, b text); INSERT INTO pair VALUES (1, 'a', 'b');
      CREATE TABLE sales (k int PRIMARY KEY) PARTITION BY RANGE (k);
      CREATE TABLE early PARTITION OF sales FOR VALUES FROM (0) TO (10);
      CREATE TABLE late (k int PRIMARY KEY); INSERT INTO early VALUES (1); INSERT INTO late VALUES (11);
      CREATE TABLE untouched (k int PRIMARY KEY)
      """;

  /** Running this twice restores the original names. */
  private static final String SWAP =
      """
      ALTER TABLE blue RENAME TO cyan; ALTER TABLE green RENAME TO blue; ALTER TABLE cyan RENAME TO green;
      ALTER SCHEMA one RENAME TO three; ALTER SCHEMA two RENAME TO one; ALTER SCHEMA three RENAME TO two;
      ALTER TABLE pair RENAME a TO c; ALTER TABLE pair RENAME b TO a; ALTER TABLE pair RENAME c TO b
      """;

  private static final List<String> AFFECTED =
      List.of(
          "TABLE blue",
          "TABLE green",
          "TABLE one.t",
          "SELECT a FROM pair",
          "TABLE sales",
          "SELECT * FROM tidemark.fan_out('blue', 'SELECT v FROM shard') AS (v text)",
          "SELECT * FROM tidemark.fan_out('sales', 'SELECT k FROM shard') AS (k int)");

  @Test
  void changesThatCancelOutAreRefusedAtTheLsnsBetweenThem() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer);
    try (Sharded sharded = Sharded.of(source, site, cluster -> cluster)) {
      Replication replication = sharded.replication();
      Database head = sharded.head();
      replication.assertSame();

      // The head's state after one step over all the changes below, whose net effect is none.
      setSchemaLsn(head, Lsn.MAX);
      source.execute(SWAP, "ALTER TABLE sales ATTACH PARTITION late FOR VALUES FROM (10) TO (20)");
      source.execute("INSERT INTO untouched VALUES (1)");
      replication.catchUp();
      assertThat(AFFECTED).extracting(query -> refusal(head, query)).containsOnly("40001");
      assertThat(head.rows("TABLE untouched")).containsExactly("1");

      try (OpenTransaction between = OpenTransaction.on(head, "BEGIN; TABLE tidemark.consistent");
          Statement old = between.connection().createStatement()) {
        source.execute(SWAP, "ALTER TABLE sales DETACH PARTITION late");
        replication.catchUp();
        setSchemaLsn(head, replication.sourceLsn());
        replication.assertSame();
        for (String query : AFFECTED) {
          assertThat(head.rows(query)).as(query).hasSize(1);
          assertThat(refusalWithin(old, query))
              .as("%s, in the old snapshot", query)
              .isEqualTo("40001");
        }
      }
    }
  }

  @Test
  void aRevokeIsNotLostOnThePlaceholderOfANameThatTheHeadHasPassed() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE cards (k int PRIMARY KEY)");
    Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer);
    try (Sharded sharded = Sharded.of(source, site, cluster -> cluster)) {
      Database head = sharded.head();
      sharded.replication().assertSame();

      // The head's state after one step over a rename and the rename back.
      setSchemaLsn(head, Lsn.MAX);
      source.execute("ALTER TABLE cards RENAME TO passes");
      eventually(() -> assertThat(refusal(head, "TABLE passes")).isEqualTo("40001"));

      assertThat(List.of("SELECT", "SELECT (k)"))
          .map(privilege -> refusal(head, "REVOKE " + privilege + " ON passes FROM pg_monitor"))
          .containsOnly("40001");
      assertThat(
              List.of("application_name = 'tidemark grants'", "session_replication_role = replica"))
          .map(
              each -> refusal(head, "SET LOCAL " + each + "; REVOKE ALL ON passes FROM pg_monitor"))
          .containsOnly("40001");
    }
  }

  private static void setSchemaLsn(Database head, Lsn since) {
    head.execute("UPDATE tidemark_data.head SET since = " + since.bits());
  }
}
