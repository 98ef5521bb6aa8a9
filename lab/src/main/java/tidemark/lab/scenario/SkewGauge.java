package tidemark.lab.scenario;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Wait;

/** Reads the replica's progress rows over and over, and keeps the widest spread between them. */
final class SkewGauge implements AutoCloseable {
  private static final Duration GAP = Duration.ofMillis(10);

  enum Measure {
    LOG("max(applied_lsn) - min(applied_lsn)", "bytes"),
    TIME("extract(epoch FROM max(applied_at) - min(applied_at)) * 1000000", "microseconds");

    private final String spread;
    private final String unit;

    Measure(String spread, String unit) {
      this.spread = spread;
      this.unit = unit;
    }

    String unit() {
      return unit;
    }
  }

  private final AtomicLong widest = new AtomicLong();
  private final AtomicLong readings = new AtomicLong();
  private volatile boolean open = true;

  SkewGauge(Database replica, Measure measure) {
    Thread thread = new Thread(() -> keepReading(replica, measure), "skew-gauge");
    thread.setDaemon(true);
    thread.start();
  }

  long widest() {
    return widest.get();
  }

  long readings() {
    return readings.get();
  }

  private void keepReading(Database replica, Measure measure) {
    String sql = "SELECT (%s)::bigint FROM tidemark.progress".formatted(measure.spread);
    while (open) {
      try (Connection connection = replica.connect();
          Statement statement = connection.createStatement()) {
        while (open) {
          try (ResultSet result = statement.executeQuery(sql)) {
            result.next();
            widest.accumulateAndGet(result.getLong(1), Math::max);
          }
          readings.incrementAndGet();
          Wait.sleep(GAP);
        }
      } catch (SQLException replicaIsDown) {
        Wait.sleep(GAP);
      }
    }
  }

  @Override
  public void close() {
    open = false;
  }
}
