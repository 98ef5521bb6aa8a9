import java.nio.file.*;
import java.sql.*;
import java.util.*;

/** Prints what a lab's replica does while a large part is applied. Argument: the lab's TIDEMARK_TMPDIR. */
public class Waits {
  static String one(Connection c, String sql) throws SQLException {
    try (Statement s = c.createStatement()) { ResultSet r = s.executeQuery(sql); return r.next() ? r.getString(1) : ""; }
  }

  static Connection replica(Path root) {
    try (var folders = Files.list(root)) {
      for (Path folder : folders.filter(f -> Files.exists(f.resolve("data/postmaster.pid"))).toList()) {
        String url = "jdbc:postgresql://127.0.0.1:" + Files.readAllLines(folder.resolve("data/postmaster.pid")).get(3) + "/%s?user=postgres";
        try (Connection c = DriverManager.getConnection(url.formatted("postgres"))) {
          String name = one(c, "SELECT datname FROM pg_stat_activity WHERE application_name ~ 'tidemark apply'");
          if (!name.isEmpty()) return DriverManager.getConnection(url.formatted(name));
        }
      }
    } catch (Exception notYet) {}
    return null;
  }

  public static void main(String[] args) throws Exception {
    Connection c;
    while ((c = replica(Path.of(args[0]))) == null) Thread.sleep(1000);
    String rows = "SELECT coalesce(sum(ordinal) FILTER (WHERE ordinal > 0), 0) / 1000 FROM tidemark_data.channel";
    String log = "SELECT wal_records / 100000 / 10.0::float || 'M ' || wal_fpi || ' images ' || round(wal_bytes / 1e6) || ' MB ' || wal_buffers_full || ' full' FROM pg_stat_wal";
    while (one(c, rows).matches("0(\\..*)?")) Thread.sleep(50);
    one(c, "SELECT pg_stat_reset_shared('wal')");
    long began = System.nanoTime();
    Map<String, Integer> waits = new TreeMap<>();
    StringBuilder course = new StringBuilder();
    int samples = 0;
    for (String now; !(now = one(c, rows)).matches("0(\\..*)?"); Thread.sleep(25)) {
      if (samples++ % 20 == 0) course.append(now.split("\\.")[0]).append(' ');
      for (String w : one(c, "SELECT concat(string_agg(CASE WHEN application_name ~ 'apply' THEN '' ELSE 'other:' END || CASE WHEN state = 'active' THEN coalesce(wait_event, 'CPU') ELSE state END, ','))"
          + " FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND (application_name ~ 'apply' OR state = 'active')").split(",")) waits.merge(w, 1, Integer::sum);
    }
    int n = samples;
    System.out.printf("%.2f s; %s; thousand rows: %s%n", (System.nanoTime() - began) / 1e9, one(c, log), course);
    waits.forEach((w, count) -> { if (count * 8 > n) System.out.printf("%s %.1f, ", w, 1.0 * count / n); });
    System.out.println();
  }
}
