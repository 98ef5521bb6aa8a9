package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;

/** A limit on the note's sequence stands for a source that is down, and leaves capture alone. */
class UnnotedPauseTest {
  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseThatTheSourceCannotNoteOutlastsTheDataDirectory(boolean returnsFromABackup) {
    try (Replication replication = Replication.of(Sources.TABLE)) {
      Database source = replication.source();
      Disk directory = new Disk(replication.cluster().dataFolder("run"));
      replication.catchUp();
      String note = source.value("SELECT oid::regclass FROM pg_class WHERE relname = 'paused_at'");
      source.execute("ALTER SEQUENCE %s MAXVALUE 2".formatted(note));
      replication.catchUp();
      if (returnsFromABackup) {
        replication.run().kill();
        directory.keepImage();
        Sources.restartAndAwait(replication, "following the source's WAL");
      }
      finish(replication.cluster().command("pause"), 0);
      replication.run().kill();
      if (returnsFromABackup) {
        directory.restoreImage();
      } else {
        directory.erase();
      }
      source.execute("ALTER SEQUENCE %s NO MAXVALUE; INSERT INTO t VALUES (2)".formatted(note));
      Sources.restartAndAwait(replication, "following the source's WAL");

      assertThat(replication.run().log()).contains("stays in force");
      eventually(
          () ->
              assertThat(replication.cluster().status().path("state").asText())
                  .isEqualTo("paused"));
      replication.awaitRows(replication.replica(), "TABLE t", "1");
      finish(replication.cluster().command("resume"), 0);
      assertThat(replication.replica().value("TABLE tidemark_data.pause")).isEqualTo("0");
      replication.assertSame();
    }
  }
}
