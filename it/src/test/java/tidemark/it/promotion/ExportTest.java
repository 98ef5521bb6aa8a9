package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.contents;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Scratch;

/** An export restores into an ordinary database, with what a promotion would have. */
class ExportTest {
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void itHasTheSourcesSchemaAndRowsAtOneLsn(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    ShopWorkload.shop(source);
    try (Pairing.Running running = pairing.start(source);
        Scratch scratch = Scratch.create("export")) {
      Replication replication = running.replication();
      LocalCluster cluster = replication.cluster();
      Path file = scratch.folder().resolve("export.sql");
      replication.catchUp();
      source.execute("SELECT tidemark_cutoff.create('eod')");
      Map<String, String> then = contents(source, source);
      source.execute(
          "DELETE FROM counter",
          "CREATE TABLE later (id int)",
          "CREATE VIEW of_later AS TABLE later",
          "CREATE FUNCTION twice(int) RETURNS int RETURN 2 * $1; CREATE OPERATOR ## (RIGHTARG = int, FUNCTION = twice)",
          "CREATE TYPE side AS ENUM ('debit'); CREATE CAST (side AS name) WITH INOUT; CREATE VIEW doubled AS SELECT ## 2");
      replication.catchUp();

      finish(cluster.command("export", "--as-of=never", "--file=" + file), 1);
      assertThat(file).doesNotExist();
      finish(cluster.command("export", "--as-of=eod", "--privileges", "--file=" + file), 0);
      Database atCutoff = restore(scratch, file, Servers.newDatabase(pairing.from));
      assertThat(finish(cluster.command("export", "--exclude=public.later", "--file=" + file), 0))
          .contains("Left out: view public.of_later");
      Database present = restore(scratch, file, Servers.newDatabase(pairing.to));

      assertThat(present.value("TABLE doubled")).isEqualTo("4");
      source.execute(
          "DROP TABLE later CASCADE; DROP FUNCTION twice CASCADE; DROP TYPE side CASCADE");
      assertThat(contents(atCutoff, source)).isEqualTo(then);
      assertThat(contents(present, source)).isEqualTo(contents(source, source)).isNotEqualTo(then);
      Promotions.assertSameSchema(atCutoff, source);
    }
  }

  private static Database restore(Scratch scratch, Path file, Database empty) {
    List<String> command =
        List.of(
            Tools.require("psql").toString(),
            "-Xq",
            "-vON_ERROR_STOP=1",
            "--file=" + file,
            empty.uri());
    finish(ChildProcess.start(scratch, empty.name(), command), 0);
    return empty;
  }
}
