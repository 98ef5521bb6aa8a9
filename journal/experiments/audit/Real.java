import java.io.*;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;

/** Records only; real.py judges. args: dir source heads | file - head lsn */
public class Real extends Gen {
  static PrintStream tx;
  static final long BIG = 1000000000L;

  static final int PACE = Integer.getInteger("pace", 16);
  static final String FAR = System.getProperty("far", "");
  static volatile boolean calm;
  static String[] heads;
  static Connection[] own = new Connection[36];
  static int[] ownAt = new int[36];

  /** Writer 34 waits in SQL and 35 by the command. The read that follows names its own count. */
  static void await(int w, long n, long lsn) {
    String kind = w == 34 ? "call" : "wait";
    long t0 = now();
    try {
      if (w == 35) {
        String command = System.getProperty("wait") + " --timeout 10s --lsn " + text(lsn);
        var p = new ProcessBuilder(command.split(" ")).redirectErrorStream(true).start();
        String said = new String(p.getInputStream().readAllBytes()).replace('\n', ' ');
        if (p.waitFor() != 0) throw new SQLException(said, "exit" + p.exitValue());
      }
      if (own[w] == null) own[w] = con(heads[ownAt[w]], 8);
      if (w == 34)
        own[w].createStatement().execute("call tidemark.wait_for_lsn('" + text(lsn) + "','5 s')");
      read(own[w], heads[ownAt[w]], kind + ":" + n + ":" + lsn, w, false, null);
      if (w == 35) nap(2000);
    } catch (Exception e) {
      String state = e instanceof SQLException s ? s.getSQLState() : "none";
      String m = ("" + e.getMessage()).lines().findFirst().orElse("");
      err.println(now() / 1000 + " " + kind + " - " + state + " " + (now() - t0) / 1000 + " " + m);
      try {
        if (own[w] != null) own[w].abort(Runnable::run);
      } catch (SQLException x) {
      }
      own[w] = null;
      ownAt[w] = (ownAt[w] + 1) % heads.length;
    }
  }

  /** How far any channel has applied beyond the slowest one's reach. */
  static void spread(String host, PrintStream out) {
    for (; ; nap(200))
      try (var c = con(host, 20)) {
        for (; ; nap(20)) {
          var r =
              c.createStatement()
                  .executeQuery("select max(applied_lsn)-min(reach_lsn) from tidemark.progress");
          r.next();
          out.println(now() + " " + r.getLong(1));
        }
      } catch (SQLException e) {
      }
  }

  static String fan(String table, String column) {
    return "select sum(n)||','||coalesce(sum(s),0) from tidemark.fan_out('%s','select count(*),sum(%s) from shard') as (n bigint,s numeric)"
        .formatted(table, column);
  }

  static void writer(String src, int w) {
    long n = -1, lo = 0;
    Connection c = null;
    while (true)
      try {
        if (c == null) {
          c = con(src, w == 33 ? 300 : 20);
          var r = c.createStatement().executeQuery("select pg_advisory_lock(" + w + ")");
          r =
              c.createStatement()
                  .executeQuery("select seq,pg_current_wal_insert_lsn() from tellers where w=" + w);
          r.next();
          n = r.getLong(1);
          tx.println("H " + w + " " + n + " " + lsn(r.getString(2)));
          c.setAutoCommit(false);
        }
        nap(w == 32 ? 1500 : w == 33 ? 30000 : w > 33 ? 50 : ThreadLocalRandom.current().nextInt(PACE));
        // Three seconds of every 37 are silent, but for the writers that wait for their own writes.
        while (stopped || w < 34 && now() / 1000000 % 37 < 3 || w == 33 && calm) nap(20);
        if (w == 33 && n % 3 == 1) {
          c.createStatement().execute("select step(33," + (n + 1) + ")");
          c.rollback();
        }
        try (var st = c.createStatement()) {
          var r = st.executeQuery("select step(" + w + "," + (n + 1) + ")");
          r.next();
          lo = lsn(r.getString(1));
          tx.println("L " + w + " " + (n + 1) + " " + lo);
          st.execute("commit;begin;select pg_current_wal_insert_lsn()");
          while (!st.getMoreResults())
            ;
          r = st.getResultSet();
          r.next();
          n++;
          tx.println("H " + w + " " + n + " " + lsn(r.getString(1)) + " " + now());
          long own = lsn(r.getString(1));
          if (w > 31 || n % 8 == 0) ticks.println(lo + " " + now());
          c.commit();
          if (w > 33) await(w, n, own);
        }
      } catch (SQLException e) {
        err.println(
            now() / 1000
                + " W src "
                + e.getSQLState()
                + " 0 "
                + ("" + e.getMessage()).lines().findFirst().orElse(""));
        try {
          if (c != null) c.abort(Runnable::run);
        } catch (Exception y) {
        }
        c = null;
        nap(1000);
      }
  }

  static List<String> qs(String kind, int w, boolean all) {
    String b = " where id between " + w * BIG + " and " + (w * BIG + BIG - 1);
    List<String> q =
        new ArrayList<>(
            List.of(
                "select tidemark.consistent_lsn()::text",
                "select string_agg(seq::text,',' order by w) from tellers"));
    if (kind.equals("parts"))
      q.addAll(
          List.of(
              "select count(*)||','||sum(balance) from accounts" + b,
              "select count(*)||','||coalesce(sum(amount),0) from holds" + b,
              all
                  ? "select count(*)||','||coalesce(sum(amount),0)||',all' from postings" + b
                  : "select count(*)||','||coalesce(sum(amount),0) from postings where id > "
                      + w * BIG
                      + "+(select seq from tellers where w="
                      + w
                      + ")-100 and id<"
                      + (w * BIG + BIG)));
    if (kind.equals("shape"))
      q.addAll(
          List.of(
              "select (to_jsonb(a)-'id'-'balance')::text from accounts a where id=7",
              "select count(*)||','||coalesce(sum(gen),0) from scratch",
              "select count(*)||','||coalesce(sum(gen),0) from notes"));
    if (kind.equals("rates"))
      q.add("select count(*)||','||sum(v) from rates where id<=" + (all ? 200000 : 2000));
    String quiet =
        "select (select sum(n) from quiet)||','||(select sum(n) from rare)||','||(select count(*) from never)";
    if (kind.equals("probe")) q.add(quiet);
    if (kind.equals("fan")) q.addAll(List.of(fan("accounts", "balance"), fan("holds", "amount")));
    if (kind.equals("big")) q.addAll(List.of(fan("big", "gen"), fan("bulk", "gen")));
    // It keeps off the tables whose shape changes, since that would end it.
    if (kind.equals("long"))
      for (int i = 0; i < 4; i++)
        q.addAll(
            List.of(
                "select count(*)||','||coalesce(sum(amount),0) from holds",
                quiet,
                "select count(*)||','||sum(gen) from big where id<=2000",
                q.get(1)));
    if (kind.equals("extra")) q.add("select count(*)||','||sum(gen) from extra");
    return q;
  }

  static void read(Connection c, String host, String kind, int w, boolean rr, String lsn)
      throws SQLException {
    var q = qs(kind, w, lsn != null);
    if (lsn != null) q.set(0, "select '" + lsn + "'");
    List<String> a = new ArrayList<>();
    long t0 = now();
    try (var st = c.createStatement()) {
      if (rr) {
        st.execute("begin isolation level repeatable read");
        int slow = kind.equals("long") ? ThreadLocalRandom.current().nextInt(3000) : 120;
        for (String s : q) {
          var r = st.executeQuery(s);
          r.next();
          a.add(r.getString(1));
          nap(a.size() < 3 ? 120 : slow);
        }
        st.execute("commit");
      } else {
        var r = st.executeQuery("select (" + String.join("),(", q) + ")");
        r.next();
        for (int i = 1; i <= q.size(); i++) a.add(r.getString(i));
      }
    }
    if (seenAt != null && !host.equals(FAR))
      seenAt.println(t0 + " " + now() + " " + lsn(a.get(0)) + " " + (kind.equals("probe") ? 1 : 0));
    rd.println(t0 + "|" + now() + "|" + host + "|" + kind + "|" + w + "|" + String.join("|", a));
  }

  static void reader(String kind, boolean rr, int at, String[] H) {
    Connection c = null;
    boolean roam = kind.equals("probe");
    while (true) {
      long t0 = now();
      try {
        if (c == null) c = con(H[at], roam ? 2 : 20);
        read(c, H[at], kind, ThreadLocalRandom.current().nextInt(36), rr, null);
        nap(roam ? 10 : kind.equals("big") || kind.equals("rates") ? 400 : 50);
      } catch (SQLException e) {
        String m =
            now() / 1000
                + " "
                + kind
                + (rr ? "-rr " : " ")
                + H[at]
                + " "
                + e.getSQLState()
                + " "
                + (now() - t0) / 1000
                + " "
                + ("" + e.getMessage()).lines().findFirst().orElse("");
        if (roam || !m.contains("not serving")) err.println(m);
        try {
          if (roam || c == null) throw e;
          c.createStatement().execute("rollback");
        } catch (SQLException x) {
          try {
            if (c != null) c.abort(Runnable::run);
          } catch (Exception y) {
          }
          c = null;
        }
        if (roam) at = (at + 1) % H.length;
        nap(roam ? 30 : 150);
      }
    }
  }

  public static void main(String[] x) throws Exception {
    String d = x[0];
    String[] H = x[2].split(",");
    bad = System.err;
    if (x[1].equals("-")) {
      rd = new PrintStream(d);
      try (var c = con(H[0], 100)) {
        for (int w = 0; w < 36; w++) read(c, H[0], "parts", w, false, x[3]);
        for (String k : List.of("shape", "probe", "rates")) read(c, H[0], k, 0, false, x[3]);
      }
      return;
    }
    tx = new PrintStream(d + "/tx");
    rd = new PrintStream(d + "/rd");
    err = new PrintStream(d + "/err");
    heads = H;
    var spread = new PrintStream(d + "/spread");
    if (H.length == 1) go(() -> spread(H[0], spread));
    watch(d);
    for (int w = 0; w < 36; w++) {
      int v = w;
      go(() -> writer(x[1], v));
    }
    go(() -> reader("probe", false, 0, H));
    for (int i = 0; i < H.length; i++)
      for (String k : List.of("parts", "shape", "rates", "extra", "fan", "big", "long"))
        for (boolean rr : new boolean[] {k.equals("long"), true}) {
          int a = i;
          go(() -> reader(k, rr, a, H));
        }
    if (!FAR.isEmpty())
      for (String k : List.of("parts", "shape", "extra", "fan", "big"))
        go(() -> reader(k, k.equals("parts"), 0, new String[] {FAR}));
    for (; ; nap(100)) {
      calm = new File(d, "calm").exists();
      stopped = new File(d, "stop").exists();
    }
  }
}
