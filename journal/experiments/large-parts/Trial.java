import java.sql.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import org.postgresql.PGConnection;

/**
 * Applies the rows of the batch workload with the replica's own statements, and nothing else of
 * Tidemark. Arguments: a port, then cases such as "24,ranges,noindex". The number is connections.
 *
 * <p>By default keys are dealt by hash and all connections start at the lowest. "apart": each starts
 * elsewhere and wraps around. "ranges": each has a range of keys. "noindex": the undo table has
 * none. "noundo": old versions are dropped. "unlogged": so is the undo table.
 * "s=N": each connection starts N ms after the last. "b=N": rows in a batch. "n=N": rows in all.
 */
public class Trial {
  static String url;
  static final String COLUMNS = "id int8, account_id int8, amount int8, closed_at timestamptz";
  static final String KIND = "(id * 2654435761 % 4294967296 / 65536 % 10)";

  record Batch(String[] deleted, String[] updated, byte[] inserted) {}

  static int kind(long id) { return (int) (id * 2654435761L % 4294967296L / 65536 % 10); }

  public static void main(String[] args) throws Exception {
    url = "jdbc:postgresql://127.0.0.1:" + args[0] + "/postgres?user=postgres&prepareThreshold=1";
    for (int i = 1; i < args.length; i++) run(args[i]);
  }

  static int option(List<String> words, String name, int otherwise) {
    return words.stream().filter(w -> w.startsWith(name)).mapToInt(w -> Integer.parseInt(w.substring(2))).findAny().orElse(otherwise);
  }

  static void run(String name) throws Exception {
    List<String> words = List.of(name.split(","));
    int lanes = Integer.parseInt(words.get(0)), rows = option(words, "n=", 5_000_000), size = option(words, "b=", 7000);
    Connection admin = DriverManager.getConnection(url);
    String undo = words.contains("noundo") ? "SELECT count(*) FROM x" : "INSERT INTO undo SELECT * FROM x";
    admin.createStatement().execute("DROP TABLE IF EXISTS cur, undo; DROP TYPE IF EXISTS w;"
        + "CREATE TYPE w AS (" + COLUMNS + ", f int8, t int8, kept int2[]);"
        + "CREATE TABLE cur (" + COLUMNS + ", f int8 DEFAULT 0, t int8 DEFAULT 9223372036854775807) WITH (fillfactor = 85, autovacuum_enabled = off);"
        + "CREATE " + (words.contains("unlogged") ? "UNLOGGED " : "") + "TABLE undo (LIKE cur) WITH (autovacuum_enabled = off);" + (words.contains("noindex") ? "" : "CREATE INDEX ON undo (id);")
        + "INSERT INTO cur SELECT id, id, id, now() FROM generate_series(1::int8, " + rows + ") id WHERE " + KIND + " >= 4;"
        + "CREATE UNIQUE INDEX ON cur (id)");
    admin.createStatement().execute("VACUUM cur");
    admin.createStatement().execute("CHECKPOINT");
    List<Callable<Object>> work = IntStream.range(0, lanes).parallel().<Callable<Object>>mapToObj(lane -> {
      long[] keys = LongStream.rangeClosed(1, rows).filter(id -> lane == (words.contains("ranges")
          ? (id - 1) * lanes / rows : new SplittableRandom(id).nextInt(lanes))).toArray();
      List<Batch> batches = new ArrayList<>();
      for (int from = 0; from < keys.length; from += size) batches.add(batch(Arrays.copyOfRange(keys, from, Math.min(keys.length, from + size))));
      if (words.contains("apart")) Collections.rotate(batches, batches.size() * lane / lanes);
      return () -> {
        Thread.sleep(lane * option(words, "s=", 0));
        return apply(batches, undo);
      };
    }).toList();
    admin.createStatement().execute("SELECT pg_stat_force_next_flush()");
    admin.createStatement().execute("SELECT pg_stat_reset_shared('wal')");
    Map<String, Integer> waits = new TreeMap<>();
    ExecutorService pool = Executors.newFixedThreadPool(lanes);
    long began = System.nanoTime();
    List<Future<Object>> running = work.stream().map(pool::submit).toList();
    while (!running.stream().allMatch(Future::isDone)) {
      ResultSet row = admin.createStatement().executeQuery("SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity WHERE application_name = 'lane'");
      while (row.next()) waits.merge(row.getString(1), 1, Integer::sum);
      Thread.sleep(20);
    }
    double seconds = (System.nanoTime() - began) / 1e9;
    for (Future<Object> each : running) each.get();
    pool.shutdown();
    Thread.sleep(300);
    ResultSet cost = admin.createStatement().executeQuery("SELECT format('%sM rec %s MB %s%% HOT', round(wal_records / 1e6, 1), round(wal_bytes / 1e6),"
        + " 100 * n_tup_hot_upd / n_tup_upd) FROM pg_stat_wal, pg_stat_user_tables WHERE relname = 'cur'");
    cost.next();
    String logged = cost.getString(1);
    admin.close();
    int all = waits.values().stream().mapToInt(n -> n).sum();
    System.out.printf("%-22s %5.2f s %5.1f us %s; %s%n", name, seconds, seconds * lanes * 1e6 / rows, logged,
        waits.entrySet().stream().filter(e -> e.getValue() * 25 > all).map(e -> e.getKey() + " " + 100 * e.getValue() / all).collect(Collectors.joining(", ")));
  }

  static Batch batch(long[] keys) {
    List<String> deleted = new ArrayList<>(), updated = new ArrayList<>();
    StringBuilder inserted = new StringBuilder();
    for (long id : keys) {
      if (kind(id) < 4) inserted.append(id + "\t123456\t654321\t2027-01-04 12:00:00.123456+00\t99\n");
      else if (kind(id) < 9) updated.add("(\"" + id + "\",\"123456\",\"654321\",\"2027-01-04 12:00:00.123456+00\",99,99,)");
      else deleted.add("(\"" + id + "\",,,,99,99,)");
    }
    return new Batch(deleted.toArray(String[]::new), updated.toArray(String[]::new), inserted.toString().getBytes());
  }

  static Object apply(List<Batch> batches, String undo) throws Exception {
    try (Connection lane = DriverManager.getConnection(url + "&ApplicationName=lane")) {
      lane.createStatement().execute("SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off;"
          + "SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_material = off; SET enable_memoize = off;"
          + "SET jit = off; SET work_mem = '32MB'; SET synchronous_commit = off; SET TimeZone = UTC");
      lane.setAutoCommit(false);
      String found = " unnest(?::text[]::w[]) n, LATERAL (SELECT ctid AS tid, * FROM cur s WHERE s.id = n.id LIMIT 1) b WHERE c.ctid = b.tid"
          + " RETURNING b.id, b.account_id, b.amount, b.closed_at, b.f, n.t) " + undo;
      PreparedStatement change = lane.prepareStatement("WITH x AS (DELETE FROM cur c USING" + found
          + "; WITH x AS (UPDATE cur c SET account_id = n.account_id, amount = n.amount, closed_at = n.closed_at, f = n.f FROM" + found);
      for (Batch batch : batches) {
        change.setObject(1, batch.deleted());
        change.setObject(2, batch.updated());
        change.execute();
        var copy = lane.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY cur (id, account_id, amount, closed_at, f) FROM STDIN");
        copy.writeToCopy(batch.inserted(), 0, batch.inserted().length);
        copy.endCopy();
        lane.commit();
      }
      return "done";
    }
  }
}
