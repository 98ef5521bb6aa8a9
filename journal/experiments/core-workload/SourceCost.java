import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import tidemark.lab.driver.Pace;
import tidemark.lab.ledger.CoreLedger;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ResourceUsage;
import tidemark.lab.rig.Wait;
import tidemark.lab.workload.CoreSchema;

/**
 * What the workload core costs its source and its driver, with no replica. After any {@code
 * ./tidemark} command has built the jars:
 *
 * <pre>java -cp '.build/lib/*' journal/experiments/core-workload/SourceCost.java TABLES RATE TELLERS</pre>
 */
public final class SourceCost {
  private static final int SECONDS = 20;

  public static void main(String[] arguments) {
    double rate = Double.parseDouble(arguments[1]);
    CoreSchema schema = CoreSchema.of(Integer.parseInt(arguments[0]), 1, rate, 1, Optional.empty());
    Pace pace = new Pace(rate, Integer.parseInt(arguments[2]), 32, 1);
    try (Postgres server = Postgres.start(Map.of("shared_buffers", "2GB", "max_wal_size", "8GB"));
        CoreLedger ledger = CoreLedger.open(server.createDatabase("bank"), schema, System.nanoTime(), pace)) {
      server.preallocateWal(8L << 30);
      ledger.database().execute("CHECKPOINT");
      ledger.startLoad();
      Wait.sleep(Duration.ofSeconds(15));
      ledger.takeCommitP99Ms();
      long rows = ledger.counts().rows();
      double source = server.usage().cpuSeconds();
      double driver = ResourceUsage.ofThisProcess().cpuSeconds();
      String lsn = ledger.database().value("SELECT pg_current_wal_lsn()");
      Wait.sleep(Duration.ofSeconds(SECONDS));
      rows = ledger.counts().rows() - rows;
      System.out.printf(
          "%s: %d rows/s, commit p99 %.1f ms, source %.1f cores and %d MB, driver %.1f cores, WAL %s B/row%n",
          String.join(" ", arguments),
          rows / SECONDS,
          ledger.takeCommitP99Ms(),
          (server.usage().cpuSeconds() - source) / SECONDS,
          server.usage().peakBytes() >> 20,
          (ResourceUsage.ofThisProcess().cpuSeconds() - driver) / SECONDS,
          ledger.database().value("SELECT div(pg_current_wal_lsn() - '%s', %d)".formatted(lsn, rows)));
    }
  }
}
