package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Jvm;
import tidemark.lab.rig.Scratch;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.TableAccess;
import tidemark.node.command.cli.Tidemark;
import tidemark.node.io.source.objects.SchemaSize;
import tidemark.node.io.source.objects.SourceCatalog;

/** Counts the catalog rows that the source reads, at two sizes of its schema. */
class SchemaCostTest {
  private static final String ROWS_READ =
      "SELECT sum(pg_stat_get_xact_tuples_returned(oid)) FROM pg_class WHERE oid < 16384";

  private final Database source = Servers.newDatabase();

  private void addPartitions(int from, int to) {
    source.execute(
        """
        DO $$ BEGIN FOR n IN %d..%d LOOP
          EXECUTE format('CREATE TABLE ledger_%%s PARTITION OF ledger FOR VALUES IN (%%1$s)', n);
        END LOOP; END $$
        """
            .formatted(from, to));
  }

  @Test
  void aPartitionsAccessIsJudgedWithoutItsSiblings() throws SQLException {
    source.execute("CREATE TABLE ledger (day int) PARTITION BY LIST (day)");
    addPartitions(1, 10);
    long amongFew = rowsToJudgeAccess();
    addPartitions(11, 210);
    assertThat(rowsToJudgeAccess()).isLessThan(amongFew + 100);
  }

  private long rowsToJudgeAccess() throws SQLException {
    try (Connection connection = source.connect()) {
      Session session = new Session(connection);
      session.execute("BEGIN; SET LOCAL enable_seqscan = off");
      long[] read = new long[3];
      for (int i = 0; i < read.length; i++) { // The first round fills the caches.
        TableAccess.of(session, "ledger_1");
        read[i] = session.number(ROWS_READ + " AND relname ~ '^pg_(depend|inherits)'");
      }
      return read[2] - read[1];
    }
  }

  @Test
  void planRefusesASchemaThatIsTooLargeForItsHeap() {
    source.execute(
        """
        DO $$ BEGIN FOR n IN 1..60 LOOP
          EXECUTE (SELECT format('CREATE TABLE wide_%s (%s)', n, string_agg('c' || i || ' bool', ', ')) FROM generate_series(1, 1500) i);
        END LOOP; END $$
        """);
    List<String> plan =
        List.of("plan", "--source", source.uri(), "--replica", Servers.newDatabase().uri());
    try (Scratch scratch = Scratch.create("plan")) {
      assertThat(
              Commands.finish(
                  ChildProcess.start(
                      scratch,
                      "plan",
                      Jvm.command(List.of("-Xmx64m"), Tidemark.class.getName(), plan)),
                  2))
          .contains("is too small for the source's schema");
    }
  }

  @Test
  void aSchemaThatIsTooLargeIsRefusedWithTheFix() throws SQLException {
    source.execute("CREATE TABLE ledger (day int, amount int) PARTITION BY LIST (day)");
    addPartitions(1, 99);
    try (Connection connection = source.connect()) {
      SchemaSize size =
          SchemaSize.of(
              new Session(connection),
              new SourceCatalog(new TableSelection(List.of("*"), List.of())));
      assertThat(size).isEqualTo(new SchemaSize(100, 200));
      assertThat(size.refusal(512 << 20)).isEmpty();
      assertThat(size.refusal(1 << 20).orElseThrow().hint()).contains("-Xmx");
    }
    assertThat(new SchemaSize(SchemaSize.MOST_TABLES, 0).refusal(8L << 30)).isEmpty();
    assertThat(new SchemaSize(SchemaSize.MOST_TABLES + 1, 0).refusal(8L << 30).orElseThrow().hint())
        .contains("exclude");
  }
}
