import java.io.*;
import java.net.*;
import java.nio.*;
import java.nio.file.*;
import java.security.*;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.*;
import java.util.regex.*;

/**
 * Records reads and judges them against a twin generator's log, parsed here. args: dir mainPort
 * twinPort heads copies
 */
public class Gen {
  static final long N0 = System.nanoTime(), E0 = System.currentTimeMillis() * 1000;

  static long now() {
    return E0 + (System.nanoTime() - N0) / 1000;
  }

  static void nap(long ms) {
    LockSupport.parkNanos(ms * 1000000);
  }

  static class A {
    final long[][] c = new long[4096][];

    long get(long i) {
      long[] x = c[(int) (i >> 20)];
      return x == null ? 0 : x[(int) i & 0xfffff];
    }

    void set(long i, long v) {
      int k = (int) (i >> 20);
      if (c[k] == null) c[k] = new long[1 << 20];
      java.lang.invoke.VarHandle.storeStoreFence();
      c[k][(int) i & 0xfffff] = v;
    }
  }

  static A vl = new A(),
      vv = new A(),
      vp = new A(),
      tl = new A(),
      tt = new A(),
      tk = new A(),
      ta = new A();
  static A[] head = {new A(), new A(), new A(), new A(), new A()};
  static long nv = 1;
  static volatile long ntx = 1, off, batch, batchSeen;
  static long[] top = new long[5];
  static MessageDigest MD = md();

  static MessageDigest md() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (Exception e) {
      throw new Error(e);
    }
  }

  static long h(MessageDigest m, String s) {
    return ByteBuffer.wrap(m.digest(s.getBytes())).getInt() & 0xffffffffL;
  }

  /** A row as its table, its key and its value, which is -1 once it is deleted. */
  static long[] row(int t, String[] f) {
    long k = t == 1 ? Long.parseLong(f[0]) * 2 + Long.parseLong(f[1]) : Long.parseLong(f[0]);
    if (f[1] == null) return new long[] {t, k, -1};
    return new long[] {t, k, Long.parseLong(f[t == 1 ? 2 : 1]) << 32 | h(MD, String.join("|", f))};
  }

  static long add(long[] row, long lsn) {
    int t = (int) row[0];
    long k = row[1];
    vl.set(nv, lsn);
    vv.set(nv, row[2]);
    vp.set(nv, head[t].get(k));
    head[t].set(k, nv++);
    top[t] = Math.max(top[t], k);
    return k;
  }

  static long at(int t, long k, long lsn) {
    long v = head[t].get(k);
    while (v != 0 && vl.get(v) > lsn) v = vp.get(v);
    return v == 0 ? -1 : vv.get(v);
  }

  static long idx(long lsn) {
    long lo = 0, hi = ntx - 1;
    while (lo < hi) {
      long m = (lo + hi + 1) / 2;
      if (tl.get(m) <= lsn) lo = m;
      else hi = m - 1;
    }
    return lo;
  }

  static byte[] block(DataInputStream in) throws IOException {
    byte[] b = new byte[in.readInt()];
    in.readFully(b);
    return b;
  }

  static DataInputStream ask(int port, ByteBuffer b) throws IOException {
    Socket s = new Socket(port % 2 == 0 ? System.getProperty("source") : "127.0.0.1", port);
    s.getOutputStream().write(b.array(), 0, b.position());
    var in = new DataInputStream(new BufferedInputStream(s.getInputStream(), 1 << 18));
    if (in.readByte() != 'K') throw new IOException(new String(block(in)));
    return in;
  }

  static ByteBuffer B(char c) {
    return ByteBuffer.allocate(200).put((byte) c);
  }

  static long steer(int port, String a, String field) throws IOException {
    byte[] j = ("{\"action\":\"" + a + "\",\"amount\":0}").getBytes();
    try (var in = ask(port, B('L').putInt(j.length).put(j))) {
      Matcher m =
          Pattern.compile("\"" + field + "\"\\s*:\\s*(\\d+)").matcher(new String(block(in)));
      long v = 0;
      while (m.find()) v = Long.parseLong(m.group(1));
      return v;
    }
  }

  static void follow(int port, long from) {
    try {
      var in = ask(port, B('S').putLong(from));
      long lsn = 0, acc = 0;
      boolean streamed = false;
      var open = new ArrayList<long[]>();
      while (true) {
        ByteBuffer b = ByteBuffer.wrap(block(in));
        if (b.get() != 'w') continue;
        b.position(25);
        byte t = b.get();
        if (t == 'B') lsn = b.getLong() + 48;
        else if (t == 'S' || t == 'E') streamed = t == 'S';
        else if (t == 'C' || t == 'c') {
          b.position(b.position() + (t == 'c' ? 13 : 9));
          long end = b.getLong();
          if (t == 'c') {
            for (long[] row : open) add(row, end);
            open.clear();
            batch = ntx;
          } else if (end != lsn) throw new Error("end");
          lsn = end;
          tl.set(ntx, lsn);
          tt.set(ntx, b.getLong() + 946684800000000L);
          tk.set(ntx, top[1] / 2 << 32 | top[2]);
          ta.set(ntx, acc);
          ntx++;
        } else if (t == 'I' || t == 'U' || t == 'D') {
          if (streamed) b.getInt();
          int r = b.getInt() - 16384;
          b.get();
          String[] f = new String[b.getShort()];
          for (int i = 0; i < f.length; i++) {
            if (b.get() == 'n') continue;
            int n = b.getInt();
            f[i] = new String(b.array(), b.position(), n);
            b.position(b.position() + n);
          }
          if (streamed) open.add(row(r, f));
          else if (r == 0) acc = add(row(r, f), lsn);
          else add(row(r, f), lsn);
        } else if (t != 'R') throw new Error("type " + (char) t);
      }
    } catch (IOException e) {
      throw new Error(e);
    }
  }

  static final String[] T = {"accounts", "postings", "holds", "statements", "branches"},
      K = {"id", "transfer_id", "transfer_id", "id", "id"},
      N = {"balance", "account_id", "account_id", "account_id", "value"},
      ROW =
          {
            "concat_ws('|',id,balance,held,postings,currency,updated_at)",
            "concat_ws('|',transfer_id,leg,account_id,amount,memo,created_at)",
            "concat_ws('|',transfer_id,account_id,amount,expires_at)",
            "concat_ws('|',id,account_id,amount,closed_at)",
            "concat_ws('|',id,value,payload)"
          };

  static String agg(int t, boolean full) {
    return "select count(*)||':'||coalesce(sum("
        + (full ? "('x'||left(md5(" + ROW[t] + "),8))::bit(32)::bigint" : N[t])
        + "),0) from public."
        + T[t];
  }

  record Q(int t, boolean full, long a, long b, long[] keys) {
    String sql() {
      return agg(t, full)
          + " where "
          + K[t]
          + (keys != null
              ? " in (" + Arrays.toString(keys).replaceAll("[\\[\\] ]", "") + ")"
              : " between " + a + " and " + b);
    }

    String fanned() {
      return "select sum(split_part(x,':',1)::bigint)||':'||sum(split_part(x,':',2)::numeric) from tidemark.fan_out('"
          + T[t]
          + "',$$"
          + sql().replace("public." + T[t], "shard")
          + "$$) as (x text)";
    }

    String want(long lsn) {
      long n = 0, s = 0;
      int m = t == 1 ? 2 : 1;
      long cnt = keys != null ? keys.length : (b - a + 1) * m;
      for (long i = 0; i < cnt; i++) {
        long v = at(t, keys != null ? keys[(int) i] : a * m + i, lsn);
        if (v >= 0) {
          n++;
          s += full ? v & 0xffffffffL : v >> 32;
        }
      }
      return n + ":" + s;
    }
  }

  static long lsn(String s) {
    int i = s.indexOf('/');
    return Long.parseLong(s.substring(0, i), 16) << 32 | Long.parseLong(s.substring(i + 1), 16);
  }

  static Connection con(String h, int to) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://"
            + h
            + "/bank?user=postgres&sslmode=disable&gssEncMode=disable&connectTimeout=1&socketTimeout="
            + to);
  }

  static PrintStream rd, err, probe, probe2, bad;
  static AtomicLong high = new AtomicLong(),
      reads = new AtomicLong(),
      wrong = new AtomicLong(),
      waits = new AtomicLong(),
      fans = new AtomicLong(),
      refused = new AtomicLong(),
      sens = new AtomicLong(),
      sensOf = new AtomicLong();
  static long[] fixed;
  static long hot;
  static volatile boolean stopped;

  static void wrong(String s) {
    wrong.incrementAndGet();
    bad.println(now() / 1000 + " " + s);
  }

  // 0 roaming probe, 1 frontier in one statement, 2 the same in a transaction, 3 key without the
  // LSN, 4 old ranges, 5 the LSN alone
  static void reader(int kind, int pause, int at, String[] hosts) {
    boolean roam = kind == 0 || kind == 6;
    Connection c = null;
    var R = ThreadLocalRandom.current();
    long seen = 0, last = 0;
    while (true) {
      long t0 = now();
      try {
        if (c == null) {
          c = con(hosts[at], roam ? 2 : 20);
          if (kind == 2) {
            c.setAutoCommit(false);
            c.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          }
        }
        long i = idx(high.get()), p = tk.get(i) >> 32, o = tk.get(i) & 0xffffffffL;
        List<Q> q = new ArrayList<>();
        if (kind == 0) q.add(new Q(0, true, 0, 0, fixed));
        if (kind == 3) q.add(new Q(0, true, 0, 0, new long[] {hot}));
        if (kind == 1 || kind == 2) {
          q.add(
              new Q(
                  0,
                  true,
                  0,
                  0,
                  R.longs(12, 0, 3000)
                      .map(d -> ta.get(Math.min(ntx - 1, i + d)))
                      .distinct()
                      .toArray()));
          q.add(new Q(1, false, Math.max(0, p - 50), p + 6000, null));
          q.add(new Q(2, false, Math.max(0, o - 50), o + 6000, null));
          q.add(new Q(3, true, 0, 0, R.longs(60, 0, top[3] + 1).distinct().toArray()));
          q.add(new Q(4, false, 0, top[4], null));
        }
        if (kind == 4) {
          long[] e = {1000000, p, o};
          for (int t = 0; t < 3; t++) {
            long a = R.nextLong(e[t] + 1);
            q.add(new Q(t, true, a, a + 200, null));
          }
        }
        List<String> s = new ArrayList<>(), a = new ArrayList<>();
        if (kind != 3) s.add("select tidemark.consistent_lsn()::text");
        boolean fan = kind != 0 && kind != 3 && R.nextInt(3) == 0;
        for (Q x : q) s.add(fan ? x.fanned() : x.sql());
        long floor = high.get();
        if (kind == 5 && R.nextInt(4) == 0) {
          long own = tl.get(idx(floor)) + R.nextInt(2000000);
          if (!stopped) {
            c.createStatement().execute("call tidemark.wait_for_lsn('" + text(own) + "','3 s')");
            waits.incrementAndGet();
            floor = Math.max(floor, own);
          }
        }
        t0 = now();
        if (kind == 2) {
          for (String x : s)
            try (var st = c.createStatement()) {
              var r = st.executeQuery(x);
              r.next();
              a.add(r.getString(1));
              nap(30);
            }
          c.commit();
        } else
          try (var st = c.prepareStatement("select (" + String.join("),(", s) + ")")) {
            var r = st.executeQuery();
            r.next();
            for (int j = 1; j <= s.size(); j++) a.add(r.getString(j));
          }
        long t1 = now();
        String id = t0 + " " + t1 + " " + kind + " " + hosts[at] + " " + floor + " " + a;
        StringBuilder qs = new StringBuilder();
        if (kind != 0)
          for (Q x : q)
            qs.append(' ').append(x.keys != null ? Arrays.toString(x.keys) : x.a + "-" + x.b);
        rd.println(id + qs);
        reads.incrementAndGet();
        if (fan) fans.incrementAndGet();
        if (kind == 3) {
          boolean ok = false;
          for (long v = head[0].get(hot); v != 0 && !ok; v = vp.get(v)) {
            ok = a.get(0).equals("1:" + (vv.get(v) & 0xffffffffL));
            if (vl.get(v) <= floor) break;
          }
          if (!ok) wrong("STALE-KEY " + id);
        } else {
          long l = lsn(a.get(0));
          high.accumulateAndGet(l, Math::max);
          if (l < floor) wrong("BACKWARD " + id);
          for (int w = 0; w < 3000 && ntx > 1 && tl.get(ntx - 1) < l; w++) nap(10);
          long j = idx(l);
          if (batch > 0 && j >= batch && batchSeen == 0) batchSeen = t1;
          if (j > 0 && tt.get(j) + off > t1 + 50000) wrong("FUTURE " + id);
          for (int x = 0; x < q.size(); x++) {
            String w = q.get(x).want(l);
            if (!w.equals(a.get(x + 1))) wrong("WRONG " + id + " want " + w + " " + q.get(x).sql());
          }
          if (kind == 1 && j > 1) {
            sensOf.incrementAndGet();
            if (!q.get(1).want(tl.get(j - 1)).equals(a.get(2))) sens.incrementAndGet();
          }
          seenAt.println(t0 + " " + t1 + " " + l + " " + (kind == 0 ? 1 : 0));
          if (roam && !stopped) {
            long n = idx(seen) + 1, c0 = n < ntx && last > 0 ? Math.min(t1, tt.get(n) + off) : t1;
            (kind == 0 ? probe : probe2)
                .println(
                    t1 / 1000
                        + " "
                        + (t1 - c0) / 1000
                        + " "
                        + (last == 0 ? 0 : (t1 - last) / 1000)
                        + " "
                        + hosts[at]);
            seen = l;
            last = t1;
          }
        }
        nap(pause);
      } catch (SQLException e) {
        refused.incrementAndGet();
        String m =
            now() / 1000
                + " "
                + kind
                + " "
                + hosts[at]
                + " "
                + e.getSQLState()
                + " "
                + (now() - t0) / 1000
                + " "
                + ("" + e.getMessage()).lines().findFirst().orElse("");
        if (!m.contains("not serving") || kind == 0) err.println(m);
        try {
          if (roam || c == null || c.isClosed()) throw e;
          if (kind == 2) c.rollback();
        } catch (SQLException x) {
          try {
            if (c != null) c.abort(Runnable::run);
          } catch (Exception y) {
          }
          c = null;
        }
        if (roam) at = (at + 1) % hosts.length;
        nap(roam ? 30 : Math.max(40, pause));
      }
    }
  }

  static PrintStream seenAt, ticks;

  static String text(long l) {
    return String.format("%X/%X", l >> 32, l & 0xffffffffL);
  }

  /** Records what the nodes named in the property "pages" say of the replica. */
  static void watch(String d) throws IOException {
    seenAt = new PrintStream(d + "/seen");
    ticks = new PrintStream(d + "/ticks");
    var out = new PrintStream(d + "/status");
    String scheme = System.getProperty("javax.net.ssl.keyStore") == null ? "http://" : "https://";
    javax.net.ssl.HttpsURLConnection.setDefaultHostnameVerifier((name, session) -> true);
    for (String h : System.getProperty("pages").split(","))
      go(
          () -> {
            for (int n = 0; ; n++, nap(150)) {
              String path = n % 4 == 0 ? "/status" : "/readyz?lag=2s";
              long t0 = now();
              try {
                var u = (HttpURLConnection) URI.create(scheme + h + path).toURL().openConnection();
                u.setConnectTimeout(1000);
                u.setReadTimeout(5000);
                int code = u.getResponseCode();
                try (var in = code == 200 ? u.getInputStream() : u.getErrorStream()) {
                  String b = in == null ? "" : new String(in.readAllBytes()).replace('\n', ' ');
                  b = b.replaceAll("\"channels\":\\[\\{.*?\\}\\]", "\"channels\":0");
                  out.println(t0 + " " + now() + " " + h + " " + path + " " + code + " " + b);
                }
              } catch (IOException e) {
                nap(300);
              }
            }
          });
  }

  static void go(Runnable r) {
    Thread t = new Thread(r);
    t.setUncaughtExceptionHandler(
        (x, e) -> {
          bad.println("DIED " + e);
          e.printStackTrace();
        });
    t.start();
  }

  public static void main(String[] x) throws Exception {
    String d = x[0];
    int main = Integer.parseInt(x[1]), twin = Integer.parseInt(x[2]);
    String[] H = x[3].split(","), C = x[4].split(",");
    TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
    rd = new PrintStream(new BufferedOutputStream(new FileOutputStream(x[5])));
    err = new PrintStream(d + "/err");
    probe = new PrintStream(d + "/probe");
    probe2 = new PrintStream(d + "/probe2");
    bad = new PrintStream(d + "/bad");
    var in = ask(twin, B('D'));
    block(in);
    long first = in.readLong();
    tl.set(0, first);
    for (int t : new int[] {0, 3, 4}) {
      in = ask(twin, B('C').putLong(first).putInt(16384 + t).putInt(0).putInt(1));
      for (byte[] b; (b = block(in)).length > 0; )
        for (String l : new String(b).split("\n")) add(row(t, l.split("\t")), 0);
    }
    go(() -> follow(twin, first));
    for (boolean up = false; !up; nap(300))
      for (String h : H)
        try (var c = con(h, 2)) {
          c.createStatement()
              .executeQuery(
                  "select tidemark.consistent_lsn(),(select count(*) from accounts where id<50)");
          up = true;
        } catch (SQLException e) {
        }
    while (!Files.exists(Path.of(d, "load"))) nap(100);
    long w = steer(twin, "START", "wall_micros");
    if (w == 0) throw new Error("no time");
    nap(2000);
    while (tt.get(ntx - 1) < now() - 500000) nap(50);
    off = steer(main, "START", "wall_micros") - w;
    Map<Long, Integer> f = new HashMap<>();
    for (long i = 1; i < Math.min(ntx, 5000); i++) f.merge(ta.get(i), 1, Integer::sum);
    fixed =
        f.entrySet().stream()
            .sorted((a, b) -> b.getValue() - a.getValue())
            .skip(20)
            .limit(30)
            .mapToLong(Map.Entry::getKey)
            .toArray();
    hot = fixed[0];
    watch(d);
    go(
        () -> {
          for (long i = 1; !stopped; nap(20)) {
            while (i + 1 < ntx && tt.get(i + 1) + off < now()) i++;
            ticks.println(tl.get(i) + " " + (tt.get(i) + off));
          }
        });
    go(() -> reader(0, 1, 0, H));
    go(() -> reader(6, 5, 0, H));
    int[] P = {0, 150, 200, 20, 300, 10};
    for (int i = 0; i < H.length; i++)
      for (int k = 1; k < 6; k++) {
        int a = i, b = k;
        go(() -> reader(b, P[b], a, H));
      }
    while (true) {
      Files.writeString(
          Path.of(d, "sum"),
          "tx "
              + idx(high.get())
              + " of "
              + ntx
              + " reads "
              + reads
              + " wrong "
              + wrong
              + " waits "
              + waits
              + " fanned "
              + fans
              + " refused "
              + refused
              + " one-tx-off-detectable "
              + sens
              + "/"
              + sensOf
              + "\n");
      rd.flush();
      nap(500);
      if (Files.deleteIfExists(Path.of(d, "stop"))) {
        stopped = true;
        long end = steer(main, "STOP", "end");
        nap(500);
        steer(twin, "STOP", "end");
        var o = new PrintStream(d + "/final");
        o.println("stopped at " + now() / 1000);
        for (int i = 0; i < 600 && high.get() < end; i++) nap(100);
        nap(1000);
        o.println("end " + end + " seen " + high + " tx " + idx(end));
        if (batch > 0)
          o.printf("batch committed %tT, seen %tT%n", (tt.get(batch) + off) / 1000, batchSeen / 1000);
        String[][] got = new String[C.length][T.length];
        List<Thread> ts = new ArrayList<>();
        for (int i = 0; i < C.length; i++) {
          int k = i;
          Thread t =
              new Thread(
                  () -> {
                    try (var c = con(C[k], 200)) {
                      for (int n = 0; n < 900; n++) {
                        var r =
                            c.createStatement().executeQuery("select lsn from tidemark.consistent");
                        if (r.next() && r.getLong(1) >= end) {
                          if (n > 10) o.println(C[k] + " was behind for " + n / 10 + " s");
                          break;
                        }
                        nap(100);
                      }
                      for (int j = 0; j < T.length; j++) {
                        var r =
                            c.createStatement()
                                .executeQuery(
                                    agg(j, true)
                                        .replace(
                                            "from public." + T[j],
                                            "from "
                                                + x[6].replace("@", T[j])
                                                    .replace("#", "" + (16384 + j))));
                        r.next();
                        got[k][j] = r.getString(1);
                      }
                    } catch (SQLException e) {
                      o.println(C[k] + " " + e);
                    }
                  });
          t.start();
          ts.add(t);
        }
        String[] want = new String[T.length];
        for (int j = 0; j < T.length; j++) want[j] = new Q(j, true, 0, top[j], null).want(end);
        for (Thread t : ts) t.join();
        for (int side = 0; side < 2; side++)
          for (int j = 0; j < T.length; j++) {
            long n = 0, s = 0;
            for (int i = side; i < C.length; i += 2)
              if (got[i][j] != null) {
                n += Long.parseLong(got[i][j].split(":")[0]);
                s += Long.parseLong(got[i][j].split(":")[1]);
              }
            o.println(
                "copies "
                    + side
                    + " "
                    + T[j]
                    + " "
                    + want[j]
                    + (want[j].equals(n + ":" + s) ? " EQUAL" : " DIFFERENT " + n + ":" + s));
          }
        o.println("done");
      }
    }
  }
}
