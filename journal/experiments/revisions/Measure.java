import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import tidemark.lab.rig.Child;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Shape;

/**
 * What revisions cost on 40 channels. From the project's root, after any ./tidemark command:
 * java -cp '.build/lib/*' journal/experiments/revisions/Measure.java
 */
public class Measure {
  static Statement source;
  static Statement replica;
  static int beat;

  public static void main(String[] arguments) throws Exception {
    try (Postgres a = Postgres.start(Postgres.Version.NEWEST, Map.of());
        Postgres b = Postgres.start(Postgres.Version.NEWEST, Map.of())) {
      Database from = a.createDatabase("source");
      Database to = b.createDatabase("replica");
      from.execute(
          "CREATE TABLE beat (n int PRIMARY KEY); CREATE TABLE small (k int PRIMARY KEY)",
          "CREATE TABLE large (k int PRIMARY KEY, v int, pad text)",
          "INSERT INTO large SELECT k, k, repeat('x', 60) FROM generate_series(1, 5000000) k");
      try (LocalCluster cluster = LocalCluster.between(from.uri(), to).shape(Shape.RUN).channels(40).start();
          Connection writer = from.connect();
          Connection reader = to.connect()) {
        cluster.awaitReadable(Duration.ofMinutes(5));
        source = writer.createStatement();
        replica = reader.createStatement();
        for (int i = 0; i < 500; i++) {
          lag("");
        }
        repeat("no revision", 30, "");
        repeat("ADD COLUMN, 5 million rows", 30, "ALTER TABLE large ADD c%d int DEFAULT 1");
        repeat("DROP COLUMN", 30, "ALTER TABLE large DROP c%d");
        repeat("CREATE TABLE", 30, "CREATE TABLE n%d (k int PRIMARY KEY)");
        repeat("TRUNCATE, small", 30, "TRUNCATE small");

        long started = System.nanoTime();
        Child resync = cluster.command("resync", "large");
        List<Double> lags = new ArrayList<>();
        while (resync.isAlive()) {
          lags.add(lag(""));
        }
        print("other tables during a resync of %.1f s".formatted((System.nanoTime() - started) / 1e9), lags);
        repeat("int to bigint, 5 million rows", 1, "ALTER TABLE large ALTER v TYPE int8");
        repeat("TRUNCATE, 5 million rows", 1, "TRUNCATE large");
      }
    }
  }

  static void repeat(String name, int times, String statement) throws Exception {
    List<Double> lags = new ArrayList<>();
    for (int i = 0; i < times; i++) {
      lags.add(lag(statement.formatted(i)));
    }
    print(name, lags);
  }

  static double lag(String statement) throws Exception {
    source.execute("BEGIN; " + statement + "; INSERT INTO beat VALUES (" + ++beat + "); COMMIT");
    long committed = System.nanoTime();
    while (true) {
      try (ResultSet row = replica.executeQuery("SELECT FROM beat WHERE n = " + beat)) {
        if (row.next()) {
          return (System.nanoTime() - committed) / 1e6;
        }
      }
      Thread.sleep(1);
    }
  }

  static void print(String name, List<Double> lags) {
    Collections.sort(lags);
    System.out.printf("%s: median %.0f ms, worst %.0f ms%n", name, lags.get(lags.size() / 2), lags.get(lags.size() - 1));
  }
}
