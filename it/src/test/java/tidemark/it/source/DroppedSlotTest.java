package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.Source;

/** The slot shows as inactive while the physical decoder is at work. */
class DroppedSlotTest {
  private static final String SLOTS =
      " FROM pg_replication_slots WHERE database = current_database()";
  private static final String JOB =
      "SELECT pg_drop_replication_slot(slot_name)" + SLOTS + " AND NOT active";

  @SideBySide
  @Test
  void aJobThatDropsInactiveSlotsDoesNotStopReplication() throws SQLException {
    Database source = Servers.newDatabase(Postgres.Version.V18);
    source.execute(Sources.TABLE);
    try (Replication replication = PhysicalDecodingTest.start(source)) {
      for (int run = 0; run < 2; run++) {
        replication.assertSameAfter("INSERT INTO t SELECT max(k) + 1 FROM t");
        PhysicalDecodingTest.awaitPhysical(replication);
        eventually(() -> assertThat(runJob(source)).hasSize(1));
        replication.assertSameAfter("INSERT INTO t SELECT max(k) + 1 FROM t");
        eventually(
            () ->
                assertThat(source.rows("SELECT failover" + SLOTS + " AND NOT temporary"))
                    .containsExactly("t"));
      }

      PhysicalDecodingTest.awaitPhysical(replication);
      String end = source.value("SELECT pg_logical_emit_message(true, '', '')");
      String released = "SELECT count(*), bool_and(confirmed_flush_lsn >= '%s')".formatted(end);
      eventually(
          () ->
              assertThat(source.value("SELECT row(q.*) FROM (" + released + SLOTS + ") q"))
                  .isEqualTo("(2,t)"));

      replication.run().kill();
      Replication.awaitUnreadSlot(source);
      String asOfAFrozenCapture =
          "SELECT pg_copy_logical_replication_slot(slot_name, (slot_name || '_second_spare_0')::name, true)";
      try (Connection frozen = source.connect();
          Statement statement = frozen.createStatement()) {
        statement.execute(asOfAFrozenCapture + SLOTS);
        source.execute("INSERT INTO t VALUES (0)");
        assertThat(runJob(source)).hasSize(1);
        replication.run().restart();
        replication.assertSame();
        assertThat(source.rows("SELECT slot_name" + SLOTS))
            .noneMatch(it -> it.endsWith("_spare_0"));
      }
    }
  }

  @Test
  void norDoesOneDuringTheInitialSync() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(Sources.TABLE);
    Source read =
        Source.of(
            ConfigFile.defaults(
                DatabaseUri.parse(source.uri()), DatabaseUri.parse("postgresql://nowhere")));
    try (Scope scope = new Scope()) {
      Source.Snapshot snapshot = read.snapshot(scope, "d0123456789a", 1);
      for (int run = 0; run < 2; run++) {
        assertThat(runJob(source)).hasSize(1);
        eventually(
            () ->
                assertThat(
                        source.rows(
                            "SELECT confirmed_flush_lsn"
                                + SLOTS
                                + " AND NOT temporary AND NOT active"))
                    .containsExactly(snapshot.lsn().toString()));
      }
    }
  }

  /** It fails if the slot is just being advanced. */
  private static List<String> runJob(Database source) {
    try {
      return source.rows(JOB);
    } catch (RuntimeException e) {
      throw new AssertionError("the job has failed", e);
    }
  }
}
