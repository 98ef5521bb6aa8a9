package tidemark.lab.bench;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import tidemark.core.ProblemException;
import tidemark.lab.checker.Checker;
import tidemark.lab.checker.ReaderPool;
import tidemark.lab.checker.Timings;
import tidemark.lab.generator.GeneratorSource;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.ResourceUsage;

/**
 * Extra activity on a single-server replica during the lag phase: a pool of readers, a stalled
 * channel, and samples of disk and memory use. Only the generator has questions for such a pool;
 * with PostgreSQL, the checker itself reads on as many connections.
 */
final class BackgroundActivity implements AutoCloseable {
  private static final int SAMPLE_SECONDS = 5;

  private static final String SIZES =
      """
      SELECT coalesce(sum(bytes) FILTER (WHERE relname ~ '^undo_'), 0)::int8 >> 20, sum(bytes)::int8 >> 20
      FROM pg_class, pg_total_relation_size(oid) bytes
      WHERE relnamespace::regnamespace::text IN ('tidemark_data', 'public') AND relkind = 'r'
      """;

  private static final String CURRENT_TABLES =
      """
      SELECT DISTINCT v.relname, inhrelid::regclass
      FROM pg_class v JOIN pg_rewrite r ON ev_class = v.oid JOIN pg_depend ON objid = r.oid
      JOIN pg_inherits ON inhparent = refobjid
      WHERE v.relnamespace = 'public'::regnamespace AND inhrelid::regclass::text ~ '[.]current_'
      """;

  /**
   * @param stall for how long one channel is stopped, two thirds of the way through
   */
  record Plan(ReaderPool.Size readers, Duration stall) {}

  /** Sizes are on disk, with indexes. Memory is the most that has been resident so far. */
  record Sample(long second, long undoMb, long dataMb, Map<String, Long> peakMb) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Report(Map<String, Timings.Pair> readers, List<Sample> samples) {}

  private final Database replica;
  private final Supplier<Map<String, ResourceUsage>> usageByRole;
  private final Optional<ReaderPool> readerPool;
  private final ScheduledExecutorService clock = Executors.newScheduledThreadPool(2);
  private final List<Sample> samples = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private final Future<?> sampling;
  private final Future<?> stalling;

  BackgroundActivity(
      Phases phases,
      BenchServers servers,
      Checker checker,
      Supplier<Map<String, ResourceUsage>> usageByRole) {
    Plan plan = phases.company().orElseThrow();
    this.usageByRole = usageByRole;
    replica = servers.replica();
    readerPool =
        servers.source() instanceof GeneratorSource generator
            ? Optional.of(
                checker.admit(
                    plan.readers(),
                    new ReaderPool.Target(replica.uri(), onPlainTables()),
                    generator.questions()))
            : Optional.empty();
    sampling = clock.scheduleAtFixedRate(this::sample, 0, SAMPLE_SECONDS, TimeUnit.SECONDS);
    long stallMillis = phases.length().toMillis() * 2 / 3;
    stalling = clock.schedule(() -> stall(plan.stall()), stallMillis, TimeUnit.MILLISECONDS);
  }

  Report finish() {
    try {
      stalling.get();
      if (!sampling.cancel(false)) {
        sampling.get();
      }
      Map<String, Timings.Pair> readers =
          readerPool.isPresent() ? readerPool.get().finish() : Map.of();
      synchronized (samples) {
        return new Report(readers, List.copyOf(samples));
      }
    } catch (InterruptedException | ExecutionException e) {
      throw new ProblemException("the bench could not watch the replica", e.toString(), "");
    }
  }

  @Override
  public void close() {
    clock.shutdownNow();
    readerPool.ifPresent(ReaderPool::close);
  }

  /**
   * A table's current rows are a plain table with the same indexes, and get the same writes at the
   * same time. Read directly they show torn transactions, so those answers are not checked.
   */
  private UnaryOperator<String> onPlainTables() {
    List<String[]> tables = replica.rows(CURRENT_TABLES).stream().map(r -> r.split("[|]")).toList();
    return query -> {
      String plain = query;
      for (String[] table : tables) {
        plain = plain.replace("public.\"" + table[0] + "\"", table[1]);
      }
      return plain;
    };
  }

  private void sample() {
    long second = Math.round((double) (System.nanoTime() - startNanos) / 1e9);
    String[] sizes = replica.value(SIZES).split("[|]", -1);
    Map<String, Long> memory = new LinkedHashMap<>();
    usageByRole.get().forEach((role, usage) -> memory.put(role, usage.peakBytes() >> 20));
    synchronized (samples) {
      samples.add(new Sample(second, Long.parseLong(sizes[0]), Long.parseLong(sizes[1]), memory));
    }
  }

  /** The other channels go on, and the row versions that they replace stay in the undo tables. */
  private Duration stall(Duration length) throws SQLException, InterruptedException {
    if (!length.isZero()) {
      try (Connection connection = replica.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("BEGIN; SELECT FROM tidemark_data.channel WHERE channel = 0 FOR UPDATE");
        Thread.sleep(length.toMillis());
      }
    }
    return length;
  }
}
