package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.Problem;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ReplicaSuitability;

/** The statements that write batches, and what they spare the replica. */
class WritesTest {
  private static final String PREPARED =
      "SELECT name FROM pg_prepared_statements WHERE statement ^@ 'INSERT' ORDER BY statement";

  @Test
  void aStatementIsPreparedOnceInWhateverCompanyItIsSent() throws SQLException {
    String intoA = "INSERT INTO a VALUES (?)";
    String intoB = "INSERT INTO b VALUES (?)";
    try (Connection connection = Servers.newDatabase().connect()) {
      Session session = new Session(connection);
      session.execute("CREATE TABLE a (n int PRIMARY KEY); CREATE TABLE b (n int)");
      Pipeline pipeline = new Pipeline(session);
      pipeline.keepAcrossDdl();
      pipeline.add(intoA, 1);
      pipeline.add(intoA, 1);
      pipeline.add(intoB, 1);
      assertThatThrownBy(pipeline::flush).hasMessageContaining("duplicate key");

      pipeline.add(intoA, 1);
      pipeline.add(intoB, 2);
      pipeline.flush();
      List<String> prepared = session.texts(PREPARED);
      session.execute("CREATE TABLE c ()");
      pipeline.add(intoB, 3);
      pipeline.add(intoB, 4);
      pipeline.add(intoA, 5);
      pipeline.flush();

      assertThat(session.texts(PREPARED)).hasSize(2).isEqualTo(prepared);
      assertThat(session.texts("TABLE a UNION ALL TABLE b"))
          .containsExactly("1", "5", "2", "3", "4");
      pipeline.close(intoA);
      assertThat(session.texts(PREPARED)).containsExactly(prepared.get(1));
    }
  }

  @Test
  void aLockTableIsAdvisedThatHasRoomForAllTables() throws SQLException {
    Catalog catalog = Catalog.of(plainTables(100));
    try (Connection connection = Servers.newDatabase().connect()) {
      Session session = new Session(connection);
      long thrice = 3 * session.number("SHOW max_locks_per_transaction");
      assertThat(new ReplicaSuitability(session).advice(catalog, 400)).isEmpty();
      assertThat(new ReplicaSuitability(session).advice(catalog, 150))
          .extracting(Problem::hint)
          .containsExactly(
              "Raise max_locks_per_transaction to %d, and restart the server.".formatted(thrice));
    }
  }

  @Test
  void aLockTableIsAdvisedThatHasRoomForTheReadersOfAParent() throws SQLException {
    List<Table> tables = plainTables(366);
    List<Table> days = tables.subList(0, 365);
    ParentTable year = ParentTable.of(tables.get(365), days.stream().map(Table::id).toList());
    Catalog catalog = Catalog.of(days);
    try (Connection connection = Servers.newDatabase().connect()) {
      ReplicaSuitability replica = new ReplicaSuitability(new Session(connection));
      assertThat(
              replica.advice(
                  catalog.with(days, List.of(year.withOnly(List.of(1, 2))), List.of()), 9999))
          .isEmpty();
      assertThat(replica.advice(catalog.with(days, List.of(year), List.of()), 9999))
          .singleElement()
          .asString()
          .contains("readers of public.t366", "Raise max_locks_per_transaction to 1825,");
    }
  }

  private static List<Table> plainTables(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(
            id -> new Table(id, "public", "t" + id, List.of(), List.of(), List.of(), List.of(), 0))
        .toList();
  }

  /** A value that fits into an index only when it is compressed. */
  @SideBySide
  @Test
  void undoCompressesTheColumnsOfItsIndexesAndNoOthers() {
    String manyVersions =
        "DO $$ BEGIN SET synchronous_commit = off; FOR i IN 1..500 LOOP"
            + " UPDATE t SET early = repeat('e', 4000 + i), late = repeat('l', 4000 + i); COMMIT; END LOOP; END $$";
    String compressed =
        "SELECT attname FROM pg_attribute JOIN pg_class ON oid = attrelid"
            + " WHERE relname ~ '^undo_t_' AND attstorage = 'x' ORDER BY attnum";
    String indexes = "SELECT FROM pg_indexes WHERE tablename ~ '^undo_t_'";
    try (Replication replication =
        Replication.of(
            "CREATE TABLE t (k text PRIMARY KEY, early text, late text, tags jsonb)",
            "CREATE INDEX ON t (early); CREATE INDEX ON t USING gin (tags)",
            "INSERT INTO t VALUES (repeat('k', 4000))")) {
      Database replica = replication.replica();
      replication.catchUp();
      replication.assertSameAfter(manyVersions, "UPDATE t SET tags = '1'");
      assertThat(replica.rows(compressed)).containsExactly("k", "early");
      assertThat(replica.rows(indexes)).hasSize(2);

      replication.assertSameAfter("CREATE INDEX ON t (late)");
      eventually(() -> assertThat(replica.rows(indexes)).hasSize(3));
      replication.assertSameAfter(manyVersions, "UPDATE t SET tags = '2'");
      assertThat(replica.rows(indexes)).hasSize(3);
      assertThat(replication.run().log()).doesNotContain("left out the index", "resync");
    }
  }

  @SideBySide
  @Test
  void theWorkTablesOfPgRepackAreSkipped() {
    try (Replication replication =
        Replication.of(
            "CREATE TABLE t AS SELECT 1 AS n",
            "CREATE SCHEMA repack; ALTER EXTENSION plpgsql ADD SCHEMA repack")) {
      replication.catchUp();
      replication.source().execute("CREATE TABLE repack.table_1 AS TABLE t; CREATE TABLE u ()");
      replication.catchUp();
      assertThat(
              replication
                  .replica()
                  .rows(
                      "SELECT split_part(tablename, '_', 2) FROM pg_tables WHERE tablename ~ '^current_'"))
          .containsExactlyInAnyOrder("t", "u");
    }
  }
}
