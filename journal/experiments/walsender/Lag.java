import java.sql.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Lag between separate machines. Arguments: the source's JDBC URL, the replica's, and transfers a second.
 * Needs the bank's schema, Pacing's procedure, and a table beats (n bigint PRIMARY KEY).
 * A beat is due every 10 ms; its lag runs from then until it is read on the replica, by this machine's clock.
 */
public class Lag {
  public static void main(String[] a) throws Exception {
    int rate = Integer.parseInt(a[2]), seconds = 27, beats = 2600, skip = 1000;
    long base = System.currentTimeMillis() * 100_000;
    for (int t = 0; t < 5; t++) {
      String call = "CALL load(%d, %d, %d)".formatted(System.currentTimeMillis() % 1_000_000_000 * 100 + t * 200_000L, rate / 5, seconds);
      new Thread(() -> { try (Connection c = DriverManager.getConnection(a[0])) { c.createStatement().execute(call); } catch (SQLException e) { e.printStackTrace(); } }).start();
    }
    long start = System.nanoTime() + 300_000_000;
    for (int t = 0; t < 8; t++) {
      int first = t;
      new Thread(() -> { try (Connection c = DriverManager.getConnection(a[0])) {
        for (int i = first; i < beats; i += 8) {
          TimeUnit.NANOSECONDS.sleep(start + i * 10_000_000L - System.nanoTime());
          c.createStatement().execute("INSERT INTO beats VALUES (" + (base + i) + ")");
        } } catch (Exception e) { e.printStackTrace(); } }).start();
    }
    long[] lag = new long[beats];
    PreparedStatement read = DriverManager.getConnection(a[1]).prepareStatement("SELECT n FROM beats WHERE n >= ?");
    for (int next = 0; next < beats; Thread.sleep(1)) {
      read.setLong(1, base + next);
      for (ResultSet r = read.executeQuery(); r.next(); ) {
        int i = (int) (r.getLong(1) - base);
        if (lag[i] == 0) lag[i] = System.nanoTime() - start - i * 10_000_000L;
      }
      while (next < beats && lag[next] > 0) next++;
    }
    Arrays.sort(lag, skip, beats);
    System.out.printf("p50 %.0f p99 %.0f worst %.0f ms%n", lag[(skip + beats) / 2] / 1e6, lag[beats - (beats - skip) / 100] / 1e6, lag[beats - 1] / 1e6);
  }
}
