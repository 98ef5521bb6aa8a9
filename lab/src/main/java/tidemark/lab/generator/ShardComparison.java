package tidemark.lab.generator;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.lab.checker.Read;
import tidemark.lab.rig.Wait;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;

/**
 * Compares every row on the copies themselves, once the load has stopped. A head would fetch each
 * row to hash it, and shows only the copies that it reads. Every answer is a count and a sum, so
 * those of the shards add up.
 */
final class ShardComparison {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final List<Table> tables;
  private final List<Read> reads;
  private final Lsn end;

  ShardComparison(GeneratorSource source) {
    tables = WorkloadLayout.of(source.workload()).catalog().tables();
    reads = source.oracle().everything();
    end = source.end();
  }

  /** What differs from the source in these copies, one of each shard. */
  List<String> differences(List<String> copies) throws Exception {
    AtomicLongArray totals = new AtomicLongArray(2 * reads.size());
    try (Scope scope = new Scope()) {
      scope.runAll(
          "comparer",
          copies.size(),
          copies.stream().<Task>map(copy -> () -> addUp(copy, totals)).toList());
    }
    return IntStream.range(0, reads.size())
        .parallel()
        .mapToObj(i -> verify(reads.get(i), totals.get(2 * i) + ":" + totals.get(2 * i + 1)))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<String> verify(Read read, String answer) {
    return read.verifier().verdict(end, List.of(answer)).join();
  }

  private void addUp(String copy, AtomicLongArray totals) throws SQLException {
    String url = copy.replaceFirst("^\\w+://([^@]+)@(.*)", "jdbc:postgresql://$2?user=$1");
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'UTC'");
      String caughtUp = "SELECT lsn >= %d FROM tidemark.consistent".formatted(end.bits());
      if (!Wait.until(TIMEOUT, () -> value(statement, caughtUp).equals("t"))) {
        throw new ProblemException(copy + " does not reach " + end, "", "");
      }
      for (int i = 0; i < reads.size(); i++) {
        String[] answer = value(statement, onACopy(reads.get(i).queries().get(0))).split(":", 2);
        totals.addAndGet(2 * i, Long.parseLong(answer[0]));
        totals.addAndGet(2 * i + 1, Long.parseLong(answer[1]));
      }
    }
  }

  private String onACopy(String query) {
    String stored = query;
    for (Table table : tables) {
      stored =
          stored.replace(
              "public.\"" + table.name() + '"',
              new tidemark.node.io.replica.versions.storage.TableLayout(table).current());
    }
    return stored;
  }

  private static String value(Statement statement, String query) {
    try (ResultSet result = statement.executeQuery(query)) {
      result.next();
      return result.getString(1);
    } catch (SQLException e) {
      throw new ProblemException("a copy cannot be compared", e.toString(), "");
    }
  }
}
