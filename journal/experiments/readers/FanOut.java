import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tidemark.lab.rig.*;
import tidemark.lab.workload.Workload;

/**
 * Times a sum and a grouped sum over 4 million accounts, through a head's view and by fan-out, while 2,000
 * transfers a second arrive. Each shard is pinned to a core of its own. Linux only; after ./tidemark has built:
 *
 * <p>java -cp '.build/lib/*' journal/experiments/readers/FanOut.java 1 2 4 8
 */
public class FanOut {
  static final String[][] QUERIES = {
    {"sum", "SELECT sum(balance) FROM accounts",
      "SELECT sum(s) FROM tidemark.fan_out('accounts', 'SELECT sum(balance) FROM shard') AS (s numeric)"},
    {"groups", "SELECT sum(balance) FROM accounts GROUP BY held % 100 ORDER BY 1",
      "SELECT sum(s) FROM tidemark.fan_out('accounts', 'SELECT held % 100, sum(balance) FROM shard GROUP BY 1')"
          + " AS (g int8, s numeric) GROUP BY g ORDER BY 1"}};

  public static void main(String[] counts) throws Exception {
    String allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("Cpus_allowed_list")).findFirst().orElseThrow();
    int lastCore = Integer.parseInt(allowed.replaceAll(".*\\D", ""));
    for (String count : counts) {
      measure(Integer.parseInt(count), lastCore);
    }
    System.exit(0);
  }

  static void measure(int shards, int lastCore) throws Exception {
    Workload workload = Workload.load("bank").withSeed(System.nanoTime()).withSize(4).withRate(2000);
    try (GeneratorProcess generator = GeneratorProcess.start(workload);
        Site site = Site.start(new Site.Layout(shards, 1, 1, false), () -> Postgres.start(Map.of("shared_buffers", "1GB")));
        LocalCluster cluster = LocalCluster.between(generator.source().uri(), site).shape(Shape.RUN).start()) {
      cluster.awaitReadable(Duration.ofMinutes(5));
      for (int shard = 0; shard < shards; shard++) {
        Path pidFile = site.copies().get(shard).postgres().dataFolder().resolve("postmaster.pid");
        ProcessHandle server = ProcessHandle.of(Long.parseLong(Files.readAllLines(pidFile).get(0))).orElseThrow();
        for (ProcessHandle each : Stream.concat(Stream.of(server), server.descendants()).toList()) {
          new ProcessBuilder("taskset", "-pc", "" + (lastCore - shard), "" + each.pid()).start().waitFor();
        }
      }
      generator.source().startLoad();
      try (Connection head = site.heads().get(0).database().connect(); Statement sql = head.createStatement()) {
        head.setAutoCommit(false);
        for (String[] query : QUERIES) {
          List<String> fanned = new ArrayList<>();
          long[] millis = new long[9];
          for (int i = -2; i < millis.length; i++) {
            head.commit();
            long began = System.nanoTime();
            fanned = rows(sql, query[2]);
            millis[Math.max(0, i)] = (System.nanoTime() - began) / 1_000_000;
          }
          long began = System.nanoTime();
          boolean same = rows(sql, query[1]).equals(fanned); // Still in the last one's snapshot.
          long view = (System.nanoTime() - began) / 1_000_000;
          Arrays.sort(millis);
          System.out.printf("%d shards, %s: fan-out %d ms (%d to %d), view %d ms, %s%n",
              shards, query[0], millis[4], millis[0], millis[8], view, same ? "same answer" : "WRONG");
        }
      }
    }
  }

  static List<String> rows(Statement sql, String query) throws Exception {
    List<String> rows = new ArrayList<>();
    for (ResultSet result = sql.executeQuery(query); result.next(); ) {
      rows.add(result.getString(1));
    }
    return rows;
  }
}
