import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.*;
import java.sql.*;
import java.util.*;
import java.util.stream.*;
import tidemark.core.log.ByteWriter;
import tidemark.node.base.postgres.*;

/**
 * A backend's CPU and WAL for each change of one of the bank's 16 channels of accounts. The cases take turns.
 *
 * <p>java -cp '.build/lib/*' Bulk.java PORT FORM,CHANGES...
 */
public class Bulk {
  static long lsn = 1_000_000_000L, transfer;
  static Random random = new Random(1);
  static Session s;
  static Pipeline pipeline;
  static final String COLUMNS = "id, balance, held, postings, currency, updated_at, f";

  record Row(long id, long from, long to) {
    String text(String between) {
      return String.join(between, "" + id, "" + from % 999983, "1200", "17", "USD", "2026-01-02 03:04:05.678+00", "" + from, "" + to);
    }
  }

  static String of(String alias) {
    return alias + COLUMNS.replace(", ", ", " + alias);
  }

  static Pipeline.Parameter array(List<String> values) {
    ByteWriter out = new ByteWriter(64).int32(1).int32(0).int32(25).int32(values.size()).int32(1);
    values.forEach(v -> out.int32(v.length()).bytes(v.getBytes(UTF_8), 0, v.length()));
    return (list, at) -> list.setBinaryParameter(at, out.toArray(), 1009);
  }

  static void copy(String target, List<Row> rows) throws SQLException {
    pipeline.flush();
    byte[] text = rows.stream().map(r -> r.text("\t") + "\n").collect(Collectors.joining()).getBytes(UTF_8);
    var copy = s.copy().copyIn("COPY " + target + " (" + COLUMNS + ", e) FROM STDIN");
    copy.writeToCopy(text, 0, text.length);
    copy.endCopy();
  }

  static void batch(String form, int count) throws SQLException {
    int channel = random.nextInt(16);
    Map<Long, Row> last = new TreeMap<>();
    List<Row> passing = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long id = form.startsWith("ins") ? transfer++ : (long) (62_500 * Math.pow(random.nextDouble(), 3)) * 16 + channel;
      lsn += 500;
      Row before = last.get(id);
      if (before != null) passing.add(new Row(id, before.from, lsn));
      last.put(id, new Row(id, lsn, before == null ? lsn : before.to));
    }
    passing.sort(Comparator.comparingLong(Row::id));
    pipeline.add("BEGIN");
    if (form.startsWith("ins")) {
      copy("p", List.copyOf(last.values()));
    } else {
      String undo = form.contains("noindex") ? "un" : form.contains("short") ? "us" : "u";
      String rows = form.contains("select") ? "(SELECT (r).* FROM (SELECT unnest(?)::w r) r) n" : "unnest(?::w[]) n";
      String update = "UPDATE c t SET (balance, held, postings, currency, updated_at, f) = (n.balance, n.held, n.postings, n.currency, n.updated_at, n.f) FROM " + rows + " WHERE "
          + (form.contains("direct") ? "t.id = n.id"
              : form.contains("equal") ? "t.ctid = (SELECT ctid FROM c s WHERE s.id = n.id LIMIT 1)"
              : "t.ctid = (SELECT ctid FROM c s WHERE s.id >= n.id AND s.id <= n.id ORDER BY s.id DESC LIMIT 1)");
      if (form.contains("roomy")) update = update.replace(" c ", " roomy ");
      if (form.contains("ninety")) update = update.replace(" c ", " ninety ");
      pipeline.add(
          form.contains("noundo") ? update : "WITH gone AS (" + update + " RETURNING " + of("old.") + ", n.e) INSERT INTO " + undo + " (" + COLUMNS + ", e) SELECT * FROM gone",
          array(last.values().stream().map(r -> form.contains("bare") ? "(" + r.text(",") + ")" : "(\"" + r.text("\",\"") + "\")").toList()));
      if (!form.contains("noundo") && !form.contains("fold") && !passing.isEmpty()) copy(undo, passing);
    }
    pipeline.add("COMMIT");
    pipeline.flush();
  }

  public static void main(String[] args) throws Exception {
    s = new Session(DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + args[0] + "/postgres?user=postgres&ApplicationName=trial"));
    pipeline = new Pipeline(s);
    s.execute("SET synchronous_commit = off; SET jit = off");
    if (s.queryBoolean("SELECT to_regclass('c') IS NULL")) {
      String columns = "id int8, balance int8, held int8, postings int8, currency text, updated_at timestamptz";
      s.execute("CREATE TYPE w AS (" + columns + ", f int8, e int8)");
      for (String t : "c u un us p".split(" ")) s.execute("CREATE TABLE " + t + " (f int8 NOT NULL, e int8 NOT NULL, " + columns + ", CHECK (current_schema() IS NOT NULL))");
      s.execute("ALTER TABLE c SET (fillfactor = 85); INSERT INTO c SELECT 0, 0, i, 0, 0, 0, 'USD', now() FROM generate_series(0, 1000000) i;"
          + "CREATE UNIQUE INDEX ON c (id); CREATE UNIQUE INDEX ON p (id); CREATE INDEX ON u (id, e, f); CREATE INDEX ON us (id)");
      s.execute("VACUUM ANALYZE c");
    }
    if (s.queryBoolean("SELECT to_regclass('ninety') IS NULL")) {
      for (String t : List.of("ninety", "roomy")) {
        s.execute("CREATE TABLE @ (LIKE c INCLUDING CONSTRAINTS) WITH (fillfactor = %d); INSERT INTO @ SELECT * FROM c ORDER BY id; CREATE UNIQUE INDEX ON @ (id); ALTER TABLE @ SET (fillfactor = 90)".formatted(t.equals("roomy") ? 80 : 85).replace("@", t));
        s.execute("VACUUM ANALYZE " + t);
      }
    }
    s.execute("SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off;"
        + "SET enable_mergejoin = off; SET enable_material = off; SET enable_memoize = off; SET work_mem = '32MB'; TRUNCATE p");
    int rounds = 7, changes = 32_000;
    double[][][] costs = new double[args.length][4][rounds];
    for (int round = 0; round < rounds; round++) {
      for (int c = 1; c < args.length; c++) {
        int count = Integer.parseInt(args[c].split(",")[1]);
        long[] before = counters();
        for (int done = 0; done < changes; done += count) batch(args[c], count);
        long[] written = counters();
        if (!args[c].startsWith("ins") && !args[c].contains("noundo")) { String t = args[c].contains("noindex") ? "un" : args[c].contains("short") ? "us" : "u"; s.execute("DELETE FROM " + t + " WHERE held > 0"); s.execute("VACUUM (INDEX_CLEANUP ON, TRUNCATE off) " + t); }
        long[] collected = counters();
        costs[c][0][round] = (written[0] - before[0]) / 1e3 / changes;
        costs[c][1][round] = (collected[0] - written[0]) / 1e3 / changes;
        for (int k = 1; k < 3; k++) costs[c][k + 1][round] = (double) (collected[k] - before[k]) / changes;
      }
    }
    for (int c = 1; c < args.length; c++) {
      for (double[] each : costs[c]) Arrays.sort(each);
      System.out.printf("%-28s %5.1f us, collecting %4.1f us, %4.2f records, %3.0f bytes%n", args[c], costs[c][0][3], costs[c][1][3], costs[c][2][3], costs[c][3][3]);
    }
  }

  static long[] counters() throws Exception {
    s.execute("SELECT pg_stat_force_next_flush()");
    long records = s.number("SELECT wal_records FROM pg_stat_wal"), bytes = s.number("SELECT wal_bytes::int8 FROM pg_stat_wal");
    return new long[] {Long.parseLong(Files.readString(Path.of("/proc/" + s.backendPid() + "/schedstat")).split(" ")[0]), records, bytes};
  }
}
