package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;

/** What the replica's views answer, and what becomes of readers and their own views under DDL. */
class ViewsTest {
  private static final String SCHEMA =
      """
      CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2);
      CREATE TYPE mood AS ENUM ('up');
      CREATE TABLE a (id int PRIMARY KEY, note varchar(10), gone int, m mood, kept text);
      INSERT INTO a VALUES (1, 'one', 1, 'up', 'k');
      CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (PRIMARY KEY (id)) INHERITS (p);
      INSERT INTO p VALUES (1); INSERT INTO c VALUES (2);
      CREATE TABLE bare (); INSERT INTO bare SELECT FROM generate_series(1, 3);
      CREATE TABLE wide (%s); INSERT INTO wide (c599) VALUES ('a'), ('b')
      """
          .formatted(
              IntStream.range(0, 600)
                  .mapToObj(i -> "c" + i + " text")
                  .collect(Collectors.joining(", ")));

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void viewsAnswerRightlyThroughSchemaChanges(Pairing pairing) throws Exception {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(SCHEMA);
    try (Pairing.Running running =
        pairing.start(source, cluster -> cluster.set("apply.evict-after", "\"1s\""))) {
      Replication replication = running.replication();
      replication.assertSame();
      rowLocksAreRefused(replication);
      conditionsDoNotMeetUnpublishedRows(running);
      aWideTableWithoutAKeyIsFollowed(replication);
      tablesWithoutColumnsAreFollowed(replication);
      aParentWithRowsOfItsOwnOpensAgain(replication);
      ownViewsSurviveChangesToOtherColumns(replication);
      readersCannotStarveAChange(replication);
    }
  }

  /** For a table on several shards, the head fails earlier: it asks them for a ctid. */
  private static void rowLocksAreRefused(Replication replication) {
    for (String strength : List.of("KEY SHARE", "SHARE", "UPDATE")) {
      assertThat(refusal(replication.replica(), "SELECT * FROM wide FOR " + strength))
          .isEqualTo("42501");
      assertThat(refusal(replication.replica(), "SELECT * FROM t FOR " + strength))
          .isIn("42501", "42703");
    }
  }

  /** The row is inserted as a worker would leave it that is ahead of the consistent LSN. */
  private static void conditionsDoNotMeetUnpublishedRows(Pairing.Running running) {
    for (Database copy : running.copies()) {
      String current =
          copy.value("SELECT oid::regclass FROM pg_class WHERE relname ~ '^current_t_\\d+$'");
      copy.execute("INSERT INTO " + current + " (k, n, _tm_from) VALUES (0, 0, 1::int8 << 60)");
    }
    assertThat(running.replication().replica().rows("SELECT k FROM t WHERE 100 / n > 60"))
        .containsExactly("1");
    assertThat(running.replication().replica().rows("SELECT k FROM t WHERE 100 / n IS NULL"))
        .isEmpty();
  }

  /** The rows differ only in columns that the table's index leaves out. */
  private static void aWideTableWithoutAKeyIsFollowed(Replication replication) {
    replication.assertSameAfter(
        "UPDATE wide SET c598 = 'x' WHERE c599 = 'b'",
        "ALTER TABLE wide DROP c0; DELETE FROM wide WHERE c599 = 'b'",
        "CREATE TABLE wider (LIKE wide); INSERT INTO wider DEFAULT VALUES");
  }

  private static void tablesWithoutColumnsAreFollowed(Replication replication) throws Exception {
    replication.assertSameAfter(
        "INSERT INTO bare SELECT FROM generate_series(1, 1000)",
        "DELETE FROM bare WHERE ctid IN (SELECT ctid FROM bare LIMIT 500)",
        "CREATE TABLE top (); CREATE TABLE under () INHERITS (top); INSERT INTO under DEFAULT VALUES");
    replication.assertSameAfter("ALTER TABLE top ADD i int", "INSERT INTO under VALUES (1), (2)");
    replication.assertSameAfter("ALTER TABLE top DROP i", "INSERT INTO top DEFAULT VALUES");
    finish(replication.cluster().command("resync", "bare"), 0);
    replication.awaitOpen();
    replication.assertSame();
    finish(replication.cluster().command("verify"), 0);
  }

  private static void aParentWithRowsOfItsOwnOpensAgain(Replication replication) {
    replication.source().execute("ALTER TABLE p ADD u uuid DEFAULT gen_random_uuid()");
    replication.awaitOpen();
    replication.assertSame();
    finish(replication.cluster().command("resync", "p"), 0);
    replication.assertSame();
    assertThat(
            replication
                .replica()
                .value(
                    "SELECT sum(n) FROM tidemark.fan_out('p', 'SELECT count(*) FROM shard') AS (n int8)"))
        .isEqualTo("2");
  }

  private static void ownViewsSurviveChangesToOtherColumns(Replication replication) {
    Database replica = replication.replica();
    String owner = "owner_" + UUID.randomUUID().toString().substring(0, 8);
    replica.execute(
        "CREATE ROLE " + owner + "; GRANT SELECT ON a TO " + owner,
        "CREATE VIEW mine AS SELECT id, kept FROM a; ALTER VIEW mine OWNER TO " + owner,
        "CREATE VIEW on_mine AS SELECT kept FROM mine; CREATE VIEW whole AS TABLE a",
        "CREATE MATERIALIZED VIEW stored AS SELECT id FROM a",
        "CREATE FUNCTION counted() RETURNS int8 RETURN (SELECT count(kept) FROM a)");
    int rows = 1;
    for (String change :
        List.of(
            "ALTER TABLE a ALTER note TYPE varchar(20)",
            "ALTER TABLE a DROP gone; ALTER TABLE a RENAME kept TO held",
            "ALTER TABLE a ALTER note TYPE int USING length(note)",
            "ALTER TYPE mood RENAME VALUE 'up' TO 'high'",
            "ALTER TABLE a DROP m; DROP TYPE mood",
            "ALTER TABLE a ADD u uuid DEFAULT gen_random_uuid()")) {
      replication.source().execute(change, "INSERT INTO a (id) VALUES (" + ++rows + ")");
      replication.awaitOpen();
      assertThat(replica.rows("TABLE on_mine")).as(change).hasSize(rows).contains("k");
      assertThat(replica.rows("SELECT id FROM whole")).as(change).hasSize(rows);
    }
    eventually(
        () ->
            assertThat(replica.rows("SELECT FROM pg_class WHERE relname ~ '^versions_a_'"))
                .as("the old storage has been swept away")
                .hasSize(1));
    replica.execute("REFRESH MATERIALIZED VIEW stored");
    assertThat(replica.rows("TABLE stored")).hasSize(rows);
    assertThat(replica.value("SELECT counted()")).isEqualTo("1");
    assertThat(refusal(replica, "SELECT gone FROM whole")).isEqualTo("42703");
    assertThat(refusal(replica, "SELECT note FROM whole")).isEqualTo("42703");

    replica.execute("REVOKE SELECT ON a FROM " + owner);
    assertThat(refusal(replica, "TABLE mine")).isEqualTo("42501");

    replication.assertSameAfter("DROP TABLE a; INSERT INTO t VALUES (3, 3)");
    assertThat(refusal(replica, "SELECT count(*) FROM whole")).isEqualTo("42P01");
  }

  /** Each reader keeps its lock until it is ended, and takes it again at once. */
  private static void readersCannotStarveAChange(Replication replication) throws Exception {
    AtomicBoolean done = new AtomicBoolean();
    List<Thread> readers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      readers.add(new Thread(() -> keepLocked(replication.replica(), done)));
      readers.get(i).start();
    }
    try {
      String waiting =
          "SELECT FROM pg_locks WHERE relation = 't'::regclass AND database = (SELECT oid FROM pg_database WHERE datname = current_database())";
      eventually(() -> assertThat(replication.replica().rows(waiting)).hasSize(readers.size()));
      replication.assertSameAfter("ALTER TABLE t RENAME n TO m; INSERT INTO t VALUES (4, 4)");
      assertThat(replication.run().log()).contains("held up a schema change");
    } finally {
      done.set(true);
      for (Thread reader : readers) {
        reader.join();
      }
    }
  }

  private static void keepLocked(Database replica, AtomicBoolean done) {
    while (!done.get()) {
      try (Connection connection = replica.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("BEGIN; LOCK t IN ACCESS SHARE MODE");
        while (!done.get()) {
          statement.execute("SELECT pg_sleep(0.01)");
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).matches("57P01|08...|40P01");
      }
    }
  }
}
