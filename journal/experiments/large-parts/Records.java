import java.nio.ByteBuffer;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import org.postgresql.PGConnection;
import tidemark.lab.rig.Postgres;

/**
 * Ways to apply the batch workload's rows with fewer log records, on a server of its own. Run it
 * with the lab's jars on the class path. Arguments: cases such as "16,back,s=8". The number is
 * connections, which take the batches of 12 channels in turn.
 *
 * <p>"back": old versions return to the client, and go to the undo table by COPY. "unlogged": so is
 * the undo table; "packed" then logs each batch's old versions as one value. "noindex", "noundo":
 * as they say. "s=N": each channel is N batches behind the last. "b=N": rows in a batch.
 * "n=N": rows in all. "w=N": MB of wal_buffers; it must be the same in all cases.
 */
public class Records {
  static String url;
  static final String COLUMNS = "id int8, account_id int8, amount int8, closed_at timestamptz";
  static final String KIND = "(id * 2654435761 % 4294967296 / 65536 % 10)";

  record Batch(int turn, String[] deleted, String[] updated, byte[] inserted) {}

  static int kind(long id) { return (int) (id * 2654435761L % 4294967296L / 65536 % 10); }

  public static void main(String[] args) throws Exception {
    String buffers = option(List.of(args[0].split(",")), "w=", 16) + "MB";
    try (Postgres server = Postgres.start(Map.of("shared_buffers", "2GB", "max_wal_size", "3GB", "wal_buffers", buffers))) {
      try (Connection first = server.database("postgres").connect()) {
        url = first.getMetaData().getURL().split("\\?")[0] + "?user=postgres&prepareThreshold=-1";
      }
      for (String each : args) run(each);
    }
  }

  static int option(List<String> words, String name, int otherwise) {
    return words.stream().filter(w -> w.startsWith(name)).mapToInt(w -> Integer.parseInt(w.substring(2))).findAny().orElse(otherwise);
  }

  static void run(String name) throws Exception {
    List<String> words = List.of(name.split(","));
    int lanes = Integer.parseInt(words.get(0)), rows = option(words, "n=", 5_000_000), size = option(words, "b=", 2000);
    Connection admin = DriverManager.getConnection(url.replace("-1", "0"));
    admin.createStatement().execute("DROP TABLE IF EXISTS cur, undo, packed; DROP TYPE IF EXISTS w;"
        + "CREATE TYPE w AS (" + COLUMNS + ", f int8, t int8, kept int2[]); CREATE TABLE packed (x bytea); ALTER TABLE packed ALTER x SET STORAGE EXTERNAL;"
        + "CREATE TABLE cur (" + COLUMNS + ", f int8 DEFAULT 0, t int8 DEFAULT 9223372036854775807) WITH (fillfactor = 85, autovacuum_enabled = off);"
        + "CREATE " + (words.contains("unlogged") ? "UNLOGGED " : "") + "TABLE undo (LIKE cur) WITH (autovacuum_enabled = off);" + (words.contains("noindex") ? "" : "CREATE INDEX ON undo (id);")
        + "INSERT INTO cur SELECT id, id, id, now() FROM generate_series(1::int8, " + rows + ") id WHERE " + KIND + " >= 4;"
        + "CREATE UNIQUE INDEX ON cur (id)");
    admin.createStatement().execute("VACUUM cur");
    admin.createStatement().execute("CHECKPOINT");
    Queue<Batch> batches = IntStream.range(0, 12).parallel().boxed().flatMap(channel -> {
      long[] keys = LongStream.rangeClosed(1, rows).filter(id -> channel == new SplittableRandom(id).nextInt(12)).toArray();
      return IntStream.range(0, (keys.length + size - 1) / size).mapToObj(n ->
          batch(n + channel * option(words, "s=", 0), Arrays.copyOfRange(keys, n * size, Math.min(keys.length, (n + 1) * size))));
    }).sorted(Comparator.comparing(Batch::turn)).collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    admin.createStatement().execute("SELECT pg_stat_force_next_flush()");
    admin.createStatement().execute("SELECT pg_stat_reset_shared('wal')");
    Map<String, Integer> waits = new TreeMap<>();
    ExecutorService pool = Executors.newFixedThreadPool(lanes);
    long began = System.nanoTime();
    List<Future<Object>> running = IntStream.range(0, lanes).mapToObj(lane -> pool.submit(() -> apply(batches, words))).toList();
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
    System.out.printf("%s %.2f s %s; %s%n", name, seconds, logged,
        waits.entrySet().stream().filter(e -> e.getValue() * 25 > all).map(e -> e.getKey() + " " + 100 * e.getValue() / all).collect(Collectors.joining(", ")));
  }

  static Batch batch(int turn, long[] keys) {
    List<String> deleted = new ArrayList<>(), updated = new ArrayList<>();
    StringBuilder inserted = new StringBuilder();
    for (long id : keys) {
      if (kind(id) < 4) inserted.append(id + "\t123456\t654321\t2027-01-04 12:00:00.123456+00\t99\n");
      else if (kind(id) < 9) updated.add("(\"" + id + "\",\"123456\",\"654321\",\"2027-01-04 12:00:00.123456+00\",99,99,)");
      else deleted.add("(\"" + id + "\",,,,99,99,)");
    }
    return new Batch(turn, deleted.toArray(String[]::new), updated.toArray(String[]::new), inserted.toString().getBytes());
  }

  static Object apply(Queue<Batch> batches, List<String> words) throws Exception {
    String undo = words.contains("noundo") ? " SELECT count(*) FROM x"
        : words.contains("back") ? " SELECT string_agg(record_send(x), '') FROM x"
        : words.contains("packed") ? ", u AS (INSERT INTO undo TABLE x) INSERT INTO packed SELECT string_agg(record_send(x), '') FROM x"
        : " INSERT INTO undo TABLE x";
    try (Connection lane = DriverManager.getConnection(url + "&ApplicationName=lane")) {
      for (String off : List.of("enable_seqscan", "enable_bitmapscan", "enable_hashjoin", "enable_mergejoin", "enable_material", "enable_memoize", "jit", "synchronous_commit"))
        lane.createStatement().execute("SET " + off + " = off");
      lane.createStatement().execute("SET plan_cache_mode = force_generic_plan");
      lane.setAutoCommit(false);
      var copies = lane.unwrap(PGConnection.class).getCopyAPI();
      String found = " unnest(?::text[]::w[]) n, LATERAL (SELECT ctid AS tid, * FROM cur s WHERE s.id = n.id LIMIT 1) b WHERE c.ctid = b.tid"
          + " RETURNING b.id, b.account_id, b.amount, b.closed_at, b.f, n.t)" + undo;
      PreparedStatement delete = lane.prepareStatement("WITH x AS (DELETE FROM cur c USING" + found);
      PreparedStatement update = lane.prepareStatement(
          "WITH x AS (UPDATE cur c SET account_id = n.account_id, amount = n.amount, closed_at = n.closed_at, f = n.f FROM" + found);
      for (Batch batch; (batch = batches.poll()) != null; ) {
        delete.setObject(1, batch.deleted());
        update.setObject(1, batch.updated());
        ByteBuffer old = ByteBuffer.allocate(100 * (batch.deleted().length + batch.updated().length) + 100);
        old.put("PGCOPY\n\377\r\n\0".getBytes("ISO-8859-1")).putLong(0);
        for (PreparedStatement change : List.of(delete, update)) {
          change.execute();
          if (words.contains("back") && change.getResultSet().next() && change.getResultSet().getBytes(1) != null) {
            for (ByteBuffer in = ByteBuffer.wrap(change.getResultSet().getBytes(1)); in.hasRemaining(); ) {
              int columns = in.getInt();
              old.putShort((short) columns);
              for (; columns > 0; columns--) { in.getInt(); old.putInt(in.getInt()).putLong(in.getLong()); }
            }
          }
        }
        if (words.contains("back")) {
          var copy = copies.copyIn("COPY undo FROM STDIN (FORMAT binary)");
          copy.writeToCopy(old.array(), 0, old.position());
          copy.endCopy();
        }
        var copy = copies.copyIn("COPY cur (id, account_id, amount, closed_at, f) FROM STDIN");
        copy.writeToCopy(batch.inserted(), 0, batch.inserted().length);
        copy.endCopy();
        lane.commit();
      }
      return "done";
    }
  }
}
