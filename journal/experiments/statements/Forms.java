import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.*;
import java.sql.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;
import tidemark.core.log.ByteWriter;
import tidemark.node.base.postgres.*;

/**
 * A backend's CPU for each row, by the form of its statements. The cases take turns.
 *
 * <p>java -cp '.build/lib/*' Forms.java PORT wide|narrow KIND,FORM,ROWS,CHECK[,sorted]...
 */
public class Forms {
  static final int TABLES = 60, KEYS = 2000;
  static String[] names = "id stamp amount memo ref created changed doc n flag".split(" ");
  static String[] types =
      "int8 int8 numeric(18,2) text uuid timestamptz timestamptz jsonb int4 bool".split(" ");
  static int[] oids = {20, 20, 1700, 25, 2950, 1184, 1184, 3802, 23, 16};
  static int[] arrays = {1016, 1016, 1231, 1009, 2951, 1185, 1185, 3807, 1007, 1000};
  static Map<String, String> checks =
      Map.of(
          "none", "",
          "old", "bodies() OR length(current_setting('search_path')) > 0 OR refuse()",
          "once", "bodies()",
          "each", "refuse()",
          "builtin", "current_setting('check_function_bodies')::bool OR refuse()",
          "schema", "current_schema() IS NOT NULL OR refuse()",
          "true", "true");
  static int width;
  static long next = 1_000_000;
  static Random random = new Random(1);

  static String each(int from, IntFunction<String> f) {
    return IntStream.range(from, width).mapToObj(f).collect(Collectors.joining(", "));
  }

  static String[] row(long id) {
    long n = next++;
    String[] all = {
      "" + id, "" + n, n % 100000 + ".25", "some text of a kind", new UUID(id * 0x9E3779B97F4A7C15L, id).toString(),
      "2026-01-02 03:04:05.678+00", "2026-01-02 03:04:06.678+00", "{\"kind\": \"card\", \"limit\": 2500}", "77", "t", "", ""
    };
    all[width] = all[width + 1] = "" + n * 1000;
    return Arrays.copyOf(all, width + 2);
  }

  static String sql(String kind, String form, String t, int count) {
    String rows =
        switch (form) {
          case "one" -> "(SELECT " + each(0, i -> "? AS " + names[i]) + ", ? AS f, ? AS e) n";
          case "values" -> "(VALUES " + String.join(",", Collections.nCopies(count, "(" + "?,".repeat(width + 1) + "?)")) + ") n(" + each(0, i -> names[i]) + ", f, e)";
          case "literals" -> "unnest(?::w[]) n";
          case "literal" -> "(SELECT (?::w).*) n";
          case "selected" -> "(SELECT (r).* FROM (SELECT unnest(?)::w r) r) n";
          case "texts" -> "(SELECT " + each(0, i -> "unnest(?)::" + types[i] + " AS " + names[i]) + ", unnest(?) f, unnest(?) e) n";
          default -> "(SELECT " + each(0, i -> "unnest(?) AS " + names[i]) + ", unnest(?) f, unnest(?) e) n"; // typed
        };
    Function<String, String> all = a -> each(0, i -> a + names[i]) + ", " + a + "f";
    String set = "WITH gone AS (UPDATE c" + t + " t SET " + each(1, i -> names[i] + " = n." + names[i]) + ", f = n.f FROM " + rows;
    String probe = " FROM c" + t + " s WHERE s.id >= n.id AND s.id <= n.id ORDER BY s.id DESC LIMIT 1)";
    Function<String, String> end = a -> " RETURNING " + all.apply(a) + ", n.e) INSERT INTO u" + t + " (" + all.apply("") + ", e) SELECT * FROM gone";
    return switch (kind) {
      case "insert" -> "INSERT INTO c" + t + " (" + all.apply("") + ") SELECT " + all.apply("n.") + " FROM " + rows;
      case "join" -> set + ", LATERAL (SELECT s.ctid tid, s.*" + probe + " b WHERE t.ctid = b.tid" + end.apply("b.");
      case "lateral" -> set + ", LATERAL (SELECT s.ctid tid" + probe + " b WHERE t.ctid = b.tid" + end.apply("old.");
      case "sub" -> set + " WHERE t.ctid = (SELECT s.ctid" + probe + end.apply("old.");
      default -> set + " WHERE t.id = n.id" + end.apply("old."); // direct
    };
  }

  static Pipeline.Parameter binary(List<String> values, boolean numbers) {
    ByteWriter out = new ByteWriter(64).int32(1).int32(0).int32(numbers ? 20 : 25).int32(values.size()).int32(1);
    for (String value : values) {
      byte[] bytes = value.getBytes(UTF_8);
      if (numbers) out.int32(8).int64(Long.parseLong(value));
      else out.int32(bytes.length).bytes(bytes, 0, bytes.length);
    }
    return (list, at) -> list.setBinaryParameter(at, out.toArray(), numbers ? 1016 : 1009);
  }

  static String quoted(Stream<String> values, String open, String close) {
    return values.map(v -> '"' + v.replace("\"", "\\\"") + '"').collect(Collectors.joining(",", open, close));
  }

  static void bindRow(String[] row, List<Object> to) {
    IntStream.range(0, width).forEach(i -> to.add((Pipeline.Parameter) (list, at) -> list.setStringParameter(at, row[i], oids[i])));
    to.add(Long.parseLong(row[width]));
    to.add(Long.parseLong(row[width]));
  }

  public static void main(String[] args) throws Exception {
    Session s = new Session(DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + args[0] + "/postgres?user=postgres&maxSendBufferSize=65536"));
    width = args[1].equals("wide") ? 10 : 3;
    List<String[]> cases = Stream.of(args).skip(2).map(a -> a.split(",")).toList();
    s.execute("SET synchronous_commit = off; SET jit = off");
    for (String table : s.texts("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")) s.execute("DROP TABLE " + table);
    String columns = each(0, i -> names[i] + " " + types[i]);
    s.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TYPE w AS (" + columns + ", f int8, e int8);"
        + "CREATE FUNCTION bodies() RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN current_setting('check_function_bodies') = 'on'; END $$;"
        + "CREATE FUNCTION refuse() RETURNS bool LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN current_setting('check_function_bodies') = 'on'; END $$");
    for (String check : cases.stream().map(c -> c[3]).distinct().toList()) {
      for (int i = 0; i < TABLES; i++) {
        String body = "(f int8 NOT NULL, e int8 NOT NULL DEFAULT 9223372036854775807, " + columns + (check.equals("none") ? ")" : ", CHECK (" + checks.get(check) + "))");
        s.execute(("CREATE TABLE c@ " + body + " WITH (fillfactor = 85); CREATE TABLE u@ " + body
            + "; CREATE UNIQUE INDEX ON c@ (id); CREATE INDEX ON u@ (id, e, f);"
            + (width > 3 ? "CREATE INDEX ON c@ (ref); CREATE INDEX ON u@ (ref)" : "")).replace("@", check + i));
        copy(s, check + i, IntStream.range(0, KEYS).mapToObj(Forms::row).toList());
      }
    }
    s.execute("ANALYZE; SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off;"
        + "SET enable_mergejoin = off; SET enable_material = off; SET enable_memoize = off; SET work_mem = '32MB'");
    Pipeline pipeline = new Pipeline(s);
    int rounds = 12;
    double[][] costs = new double[cases.size()][rounds];
    for (int round = 0; round < rounds; round++) {
      for (int c = 0; c < cases.size(); c++) {
        String kind = cases.get(c)[0], form = cases.get(c)[1];
        int count = Integer.parseInt(cases.get(c)[2]), done = 0;
        long before = cpu(s);
        while (done < 1000) {
          pipeline.add("BEGIN");
          for (int i = 0; i < TABLES && done < 4000; i++, done += count) {
            String t = cases.get(c)[3] + i, sql = sql(kind, form, t, count);
            List<String[]> rows = random.ints(0, KEYS).distinct().limit(count).mapToObj(k -> row(kind.equals("insert") ? next : k)).collect(Collectors.toList());
            if (cases.get(c).length > 4) rows.sort(Comparator.comparing(r -> Long.parseLong(r[0])));
            List<Object> values = new ArrayList<>();
            switch (form) {
              case "copy" -> { pipeline.flush(); copy(s, t, rows); continue; }
              case "one", "values" -> rows.forEach(row -> bindRow(row, values));
              case "literal" -> values.add((Pipeline.Parameter) (list, at) -> list.setStringParameter(at, quoted(Stream.of(rows.get(0)), "(", ")"), 0));
              case "literals", "selected" -> values.add(binary(rows.stream().map(r -> quoted(Stream.of(r), "(", ")")).toList(), false));
              default -> IntStream.range(0, width + 2).forEach(k -> {
                List<String> column = rows.stream().map(r -> r[k]).toList();
                values.add(form.equals("texts") || k >= width || oids[k] == 25 ? binary(column, k >= width)
                    : oids[k] == 20 ? binary(column, true)
                    : (Pipeline.Parameter) (list, at) -> list.setStringParameter(at, quoted(column.stream(), "{", "}"), arrays[k]));
              });
            }
            int step = form.equals("one") ? width + 2 : values.size();
            for (int at = 0; at < values.size(); at += step) pipeline.add(sql, values.subList(at, at + step).toArray());
          }
          pipeline.add("COMMIT");
          pipeline.flush();
        }
        costs[c][round] = (cpu(s) - before) / 1e3 / done;
      }
    }
    for (int c = 0; c < cases.size(); c++) {
      Arrays.sort(costs[c]);
      System.out.printf("%-32s %6.1f%n", String.join(",", cases.get(c)), costs[c][rounds / 2 - 1]);
    }
    System.out.println(s.text("SELECT (SELECT sum(total_bytes) FROM pg_backend_memory_contexts WHERE name ~ 'CachedPlan')::int8"
        + " / sum(length(statement)) || ' bytes of plans a character, at ' || avg(length(statement))::int FROM pg_prepared_statements"));
  }

  static void copy(Session s, String t, List<String[]> rows) throws SQLException {
    byte[] text = rows.stream().map(r -> String.join("\t", Arrays.copyOf(r, width + 1)) + "\n").collect(Collectors.joining()).getBytes(UTF_8);
    var copy = s.copy().copyIn("COPY c" + t + " (" + each(0, i -> names[i]) + ", f) FROM STDIN");
    copy.writeToCopy(text, 0, text.length);
    copy.endCopy();
  }

  static long cpu(Session s) throws Exception {
    Thread.sleep(2);
    return Long.parseLong(Files.readString(Path.of("/proc/" + s.backendPid() + "/schedstat")).split(" ")[0]);
  }
}
