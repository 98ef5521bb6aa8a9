package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import tidemark.it.fixture.Replication;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** The steps and checks that the tests of the source's faults share. */
final class Sources {
  static final String NAME = "source";
  static final String TABLE = "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)";
  static final String OURS =
      " FROM pg_replication_slots WHERE slot_name ~ '^tidemark' AND slot_name !~ '_second_'";

  private Sources() {}

  static Database createSource(Postgres server, String schema) {
    Database source = server.createDatabase(NAME);
    source.execute(schema);
    return source;
  }

  /** Takes the WAL far beyond anything that was read, and adds a row that must never be seen. */
  static void overtake(Database source) {
    for (int segment = 0; segment < 3; segment++) {
      source.execute("SELECT pg_logical_emit_message(false, '', '')", "SELECT pg_switch_wal()");
    }
    source.execute("INSERT INTO t VALUES (404)");
  }

  static void withoutDataDirectory(Replication replication, String words) throws IOException {
    replication.run().kill();
    PathUtils.delete(replication.cluster().dataFolder("run"));
    restartAndAwait(replication, words);
  }

  static void restartAndAwait(Replication replication, String words) {
    int seen = replication.run().log().length();
    replication.run().restart();
    eventually(() -> assertThat(replication.run().log().substring(seen)).contains(words));
  }

  static void assertStoppedAt(Replication replication, String reason, String... rows) {
    replication.assertStoppedBecause(reason, "DETAIL:", "HINT:");
    eventually(() -> assertThat(replication.cluster().consistentLsn()).isPresent());
    assertThat(replication.replica().rows("TABLE t ORDER BY k")).isEqualTo(List.of(rows));
  }
}
