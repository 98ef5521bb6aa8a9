package tidemark.node.command.replan;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tidemark.core.ProblemException;
import tidemark.core.schema.Table;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/** Finds the tables that are busy now, from the source's statistics. */
final class RecentWrites {
  /** A busy backend reports its counts once a second. */
  private static final long SAMPLE_MILLIS = 2000;

  /** With fewer rows in the sample, the source counts as idle. */
  private static final long FEWEST_ROWS = 200;

  private static final String COUNTS =
      "SELECT pg_stat_get_tuples_inserted(id) + pg_stat_get_tuples_updated(id) + pg_stat_get_tuples_deleted(id)"
          + " FROM unnest(?::int4[]) WITH ORDINALITY each_one(id, place) ORDER BY place";

  private RecentWrites() {}

  /**
   * The tables, each with the rows that it has written in a sample or, on an idle source, since its
   * statistics began. A generator's tables keep the figures that they have.
   */
  static List<Table> of(Config config, List<Table> tables) throws InterruptedException {
    if (!(config.source() instanceof DatabaseUri uri)) {
      return tables;
    }
    Database source = Database.source(uri);
    try (Scope scope = new Scope()) {
      Session session = source.open(scope, "plan");
      long[] before = counts(session, tables);
      Thread.sleep(SAMPLE_MILLIS);
      long[] after = counts(session, tables);
      long[] sample = new long[after.length];
      Arrays.setAll(sample, i -> Math.max(0, after[i] - before[i]));
      long[] writes = Arrays.stream(sample).sum() < FEWEST_ROWS ? after : sample;
      return IntStream.range(0, writes.length)
          .mapToObj(
              i -> tables.get(i).with(tables.get(i).columns(), tables.get(i).indexes(), writes[i]))
          .toList();
    } catch (SQLException e) {
      throw new ProblemException(List.of(source.cannotUse(e)));
    }
  }

  private static long[] counts(Session session, List<Table> tables) throws SQLException {
    Object ids = tables.stream().mapToInt(Table::id).toArray();
    return session.list(COUNTS, row -> row.getLong(1), ids).stream()
        .mapToLong(Long::longValue)
        .toArray();
  }
}
