package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.reading.PartitionsTest.answer;
import static tidemark.it.reading.Sharded.refusalWithin;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.verify.Verification;

/** Behind a head too, partitions come and go beside their parent's readers. */
class PartitionsOnHeadsTest {
  private static final String TOTAL = "SELECT sum(amount) FROM postings";
  private static final String FANNED =
      "SELECT sum(part) FROM tidemark.fan_out('postings', 'SELECT sum(amount) FROM shard') AS (part int8)";

  private static final String LEDGER =
      """
      CREATE TABLE postings (day int PRIMARY KEY, amount int) PARTITION BY RANGE (day);
      CREATE TABLE jan PARTITION OF postings FOR VALUES FROM (100) TO (200);
      CREATE TABLE feb PARTITION OF postings FOR VALUES FROM (200) TO (300);
      CREATE TABLE mar (LIKE postings INCLUDING ALL); INSERT INTO mar VALUES (301, 8);
      INSERT INTO postings VALUES (101, 1), (102, 2), (201, 4);
      CREATE VIEW total AS SELECT sum(amount) FROM postings; GRANT SELECT ON postings TO pg_monitor
      """;

  @Test
  void aRollEndsAndRefusesNoReader() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(LEDGER);
    try (Sharded sharded =
        Sharded.of(
            source,
            Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer),
            cluster -> cluster.set("apply.evict-after", "\"600s\""))) {
      Replication replication = sharded.replication();
      verifyIgnoresWhoCameAndWent(replication);
      try (Connection first = Sharded.snapshotOf(sharded);
          Statement report = first.createStatement();
          Connection second = Sharded.snapshotOf(sharded);
          Statement idle = second.createStatement()) {
        // With a snapshot on each shard, the changes may take longer than the retention.
        idle.execute("TABLE tidemark_data.served; SET ROLE pg_monitor");
        report.execute(
            "TABLE tidemark_data.served; DECLARE running CURSOR FOR TABLE total; " + TOTAL);
        change(
            replication,
            "CREATE TABLE apr PARTITION OF postings FOR VALUES FROM (400) TO (500); INSERT INTO apr VALUES (401, 16); DROP TABLE jan",
            "20");
        change(
            replication,
            "ALTER TABLE postings ATTACH PARTITION mar FOR VALUES FROM (300) TO (400)",
            "28");
        change(
            replication,
            "ALTER TABLE postings DETACH PARTITION feb; UPDATE feb SET amount = 100",
            "24");
        assertThat(answer(report, "FETCH running")).isEqualTo("7");
        assertThat(answer(report, "TABLE total")).isEqualTo("7");
        assertThat(answer(idle, TOTAL)).isEqualTo("7");
        assertThat(answer(idle, TOTAL + " WHERE day > 101")).isEqualTo("6");
        assertThat(refusalWithin(idle, FANNED)).isEqualTo("40001");
        idle.execute("PREPARE kept AS " + TOTAL);
        assertThat(answer(idle, "EXECUTE kept")).isEqualTo("7");
        idle.execute("COMMIT");
        assertThat(answer(idle, "EXECUTE kept")).isEqualTo("24");
      }
      aDroppedPartitionIsRefusedOnceItIsGone(sharded);
    }
  }

  /** A head that was installed again has no record of that. */
  private static void verifyIgnoresWhoCameAndWent(Replication replication) {
    String digest =
        Sql.load(Verification.class, "head-definitions.sql")
            .replace("?::text[]", "ARRAY['public.postings']");
    replication.catchUp();
    List<String> before = replication.replica().rows(digest);
    change(
        replication, "CREATE TABLE may PARTITION OF postings FOR VALUES FROM (500) TO (600)", "7");
    change(replication, "DROP TABLE may", "7");
    assertThat(replication.replica().rows(digest)).hasSize(1).isEqualTo(before);
  }

  private static void aDroppedPartitionIsRefusedOnceItIsGone(Sharded sharded) throws SQLException {
    Replication replication = sharded.replication();
    try (Connection connection = Sharded.snapshotOf(sharded);
        Statement report = connection.createStatement()) {
      change(replication, "DROP TABLE apr", "8");
      for (int shard = 0; shard < 2; shard++) {
        replication.awaitRows(
            sharded.shard(shard).database(),
            "SELECT count(*) FROM pg_class WHERE relname ~ '^versions_(jan|apr)_'",
            "0");
      }
      assertThat(answer(report, TOTAL)).isEqualTo("40001");
    }
    change(replication, "ALTER TABLE postings ADD memo text", "8");
    replication.awaitRows(
        sharded.head(),
        "SELECT count(*) FROM pg_class WHERE relname ~ '^(departed|_tm_replaced)_'",
        "0");
  }

  private static void change(Replication replication, String ddl, String total) {
    replication.source().execute(ddl);
    replication.catchUp();
    assertThat(replication.replica().value("TABLE total")).isEqualTo(total);
    assertThat(replication.replica().value(FANNED)).isEqualTo(total);
    assertThat(refusal(replication.replica(), "SET ROLE pg_monitor; " + TOTAL)).isEmpty();
  }
}
