package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;

/** A table of which the replica would get only some rows refuses its readers. */
class RowsElsewhereTest {
  /** Stands in for TimescaleDB's list of hypertables, and for another access method. */
  private static final String EXTENSIONS =
      """
      CREATE EXTENSION tcn; CREATE SCHEMA timescaledb_information;
      CREATE TABLE timescaledb_information.hypertables (hypertable_schema name, hypertable_name name, compression_enabled bool);
      ALTER EXTENSION tcn ADD TABLE timescaledb_information.hypertables;
      CREATE FUNCTION columnar(internal) RETURNS table_am_handler LANGUAGE internal AS 'heap_tableam_handler';
      CREATE ACCESS METHOD columnar TYPE TABLE HANDLER columnar;
      CREATE TABLE old (k int PRIMARY KEY); CREATE TABLE old_chunk () INHERITS (old);
      CREATE TABLE readings (k int PRIMARY KEY); CREATE TABLE chunk () INHERITS (readings);
      INSERT INTO timescaledb_information.hypertables VALUES ('public', 'old', true), ('public', 'readings', false)
      """;

  @SideBySide
  @Test
  void soDoesOneWhoseRowsAnExtensionKeeps() {
    Database source = Servers.newDatabase();
    source.execute(EXTENSIONS);
    Database replica = Servers.newDatabase();
    try (Replication replication =
        Replication.between(
            source, replica, cluster -> cluster.set("on-closed-table", "continue"))) {
      source.execute("INSERT INTO chunk VALUES (1)");
      replication.catchUp();
      source.execute("CREATE TABLE archive (k int PRIMARY KEY) USING columnar");
      replication.catchUp();
      assertThat(replica.rows("TABLE readings")).containsExactly("1");
      assertThat(new String[] {"old", "old_chunk", "archive"})
          .allMatch(table -> refusal(replica, "TABLE " + table).equals("40001"));

      source.execute(
          "UPDATE timescaledb_information.hypertables SET compression_enabled = hypertable_name = 'readings'");
      eventually(() -> assertThat(refusal(replica, "TABLE readings")).isEqualTo("40001"));
      replication.awaitRows(replica, "TABLE old");
      assertThat(finish(replication.cluster().command("verify"), 1))
          .contains("An extension keeps the table's rows");
    }
  }

  @SideBySide
  @Test
  void soDoesAParentWithAnExcludedPartitionUntilThatIsAccepted() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE postings (k int PRIMARY KEY) PARTITION BY LIST (k)",
        "CREATE TABLE kept PARTITION OF postings FOR VALUES IN (1, 3); INSERT INTO postings VALUES (1)");
    Database replica = Servers.newDatabase();
    try (Replication replication =
        Replication.between(source, replica, cluster -> cluster.set("exclude", "[\"*.tmp_*\"]"))) {
      replication.catchUp();

      source.execute(
          "CREATE TABLE later (k int) PARTITION BY LIST (k); CREATE TABLE tmp_1 PARTITION OF later DEFAULT",
          "ALTER TABLE later ADD v int");
      replication.catchUp();
      assertThat(refusal(replica, "TABLE later")).isEqualTo("40001");
      source.execute("DROP TABLE later");

      // This parent has been whole, so the site waits for it.
      source.execute(
          "CREATE TABLE tmp_2 PARTITION OF postings FOR VALUES IN (2); INSERT INTO postings VALUES (2), (3)");
      eventually(
          () ->
              assertThat(
                      replica
                          .rows(
                              "SELECT reason FROM tidemark.closed_tables WHERE name = 'public.tmp_2'")
                          .toString())
                  .contains("The table is excluded"));
      assertThat(replica.rows("TABLE postings")).containsExactly("1");
      assertThat(finish(replication.cluster().command("check"), 2))
          .contains(
              "public.tmp_2 is excluded, but its parent", "accept = [\"partial:public.postings\"]");

      replication.cluster().set("accept", "[\"partial:public.postings\"]");
      replication.awaitRows(replica, "TABLE postings ORDER BY k", "1", "3");
    }
  }
}
