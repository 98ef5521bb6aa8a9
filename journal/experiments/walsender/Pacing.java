import java.io.*;
import java.net.*;
import java.nio.*;
import java.nio.file.*;
import java.sql.*;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;

/**
 * Reads one walsender under the bank's load, and prints how old each commit is when it arrives.
 * Arguments: JDBC URL, transfers a second, and then WINDOW_KB/BEHIND_MS for each run (0/0: no pacing).
 * The database must have the bank's schema.sql. Segments are limited to Ethernet's 1,460 bytes.
 */
public class Pacing extends javax.net.SocketFactory {
  static int window, behind;
  static long offset, lastSent;

  static long now() { Instant i = Instant.now(); return (i.getEpochSecond() - 946684800L) * 1000000 + i.getNano() / 1000; }

  public static void main(String[] a) throws Exception {
    Connection c = DriverManager.getConnection(a[0]);
    Statement s = c.createStatement();
    s.execute("""
      CREATE OR REPLACE PROCEDURE load(first bigint, rate float8, seconds int) LANGUAGE plpgsql AS $$
      DECLARE began timestamptz := clock_timestamp(); payer bigint;
      BEGIN FOR i IN 1 .. (rate * seconds)::int LOOP
        IF i % 10 = 0 THEN PERFORM pg_sleep_until(began + i / rate * interval '1 s'); ELSE SET LOCAL synchronous_commit = off; END IF;
        payer := 1 + random() * 999000;
        PERFORM transfer(first + i, payer, payer + 500, 12345, CASE WHEN i % 5 > 0 THEN 12345 ELSE 0 END);
        COMMIT;
      END LOOP; END $$""");
    for (int run = 2; run < a.length; run++) {
      window = Integer.parseInt(a[run].split("/")[0]) << 10;
      behind = Integer.parseInt(a[run].split("/")[1]) * 1000;
      s.execute("TRUNCATE postings, holds");
      long rtt = Long.MAX_VALUE;
      for (int i = 0; i < 30; i++) {
        long t = now();
        ResultSet r = s.executeQuery("SELECT ((extract(epoch FROM clock_timestamp()) - 946684800) * 1e6)::int8");
        long took = now() - t; r.next();
        if (took < rtt) { rtt = took; offset = r.getLong(1) - t - took / 2; }
      }
      try (Connection w = DriverManager.getConnection(a[0] + "&replication=database&preferQueryMode=simple&assumeMinServerVersion=15&socketFactory=Pacing")) {
        w.createStatement().execute("CREATE_REPLICATION_SLOT s" + run + " TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT");
        CopyDual copy = w.unwrap(PGConnection.class).getCopyAPI().copyDual("START_REPLICATION SLOT s" + run + " LOGICAL 0/0 (proto_version '2', publication_names 'everything')");
        int rate = Integer.parseInt(a[1]), seconds = 14, tellers = 5, total = rate * seconds, skip = rate * 3;
        for (int t = 0; t < tellers; t++) {
          String call = "CALL load(%d, %d, %d)".formatted(t * 100000000L, rate / tellers, seconds);
          new Thread(() -> { try (Connection l = DriverManager.getConnection(a[0])) { l.createStatement().execute(call); } catch (SQLException e) { e.printStackTrace(); } }).start();
        }
        long[] ages = new long[total];
        long first = 0, last = 0;
        for (int n = 0; n < total; ) {
          ByteBuffer m = ByteBuffer.wrap(copy.readFromCopy());
          lastSent = m.getLong(m.get(0) == 'k' ? 9 : 17) - offset;
          if (m.get(0) == 'w' && m.get(25) == 'C') {
            last = m.getLong(43); first = n == 0 ? last : first;
            ages[n++] = now() - (last - offset);
          }
        }
        Arrays.sort(ages, skip, total);
        System.out.printf("rtt %.1f %s: %d tx/s, p50 %.0f p99 %.0f ms%n", rtt / 1e3, a[run], total * 1000000L / (last - first), ages[skip + (total - skip) / 2] / 1e3, ages[total - (total - skip) / 100] / 1e3);
      }
    }
  }

  @Override public Socket createSocket() throws IOException {
    Socket socket = new Socket() {
      @Override public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
          @Override public int read(byte[] b, int at, int n) throws IOException {
            long age = now() - lastSent;
            if (age >= 0 && age < behind) LockSupport.parkNanos(1000 * (behind - age + 1000));
            return in.read(b, at, n);
          }
        };
      }
    };
    try {
      var impl = Socket.class.getDeclaredMethod("getImpl"); impl.setAccessible(true);
      var fd = SocketImpl.class.getDeclaredMethod("getFileDescriptor"); fd.setAccessible(true);
      var set = Class.forName("sun.nio.ch.Net").getDeclaredMethod("setIntOption0", FileDescriptor.class, boolean.class, int.class, int.class, int.class, boolean.class); set.setAccessible(true);
      set.invoke(null, fd.invoke(impl.invoke(socket)), false, 6, 2, 1460, false);
    } catch (ReflectiveOperationException e) { throw new IOException(e); }
    if (window > 0) socket.setReceiveBufferSize(window);
    return socket;
  }
  @Override public Socket createSocket(String h, int p) { return null; }
  @Override public Socket createSocket(String h, int p, InetAddress l, int q) { return null; }
  @Override public Socket createSocket(InetAddress h, int p) { return null; }
  @Override public Socket createSocket(InetAddress h, int p, InetAddress l, int q) { return null; }
}
