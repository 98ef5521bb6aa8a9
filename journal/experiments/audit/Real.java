import java.io.*;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;

/** Records only; real.py judges. args: dir source heads | dir - head lsn */
public class Real extends Gen {
  static PrintStream tx;
  static final long BIG = 1000000000L;

  static void writer(String src, int w) {
    long n = -1, lo = 0;
    Connection c = null;
    while (true)
      try {
        if (c == null) {
          c = con(src, 20);
          var r = c.createStatement().executeQuery("select pg_advisory_lock(" + w + ")");
          r =
              c.createStatement()
                  .executeQuery("select seq,pg_current_wal_insert_lsn() from tellers where w=" + w);
          r.next();
          n = r.getLong(1);
          tx.println("H " + w + " " + n + " " + lsn(r.getString(2)));
          c.setAutoCommit(false);
        }
        nap(w == 32 ? 1500 : ThreadLocalRandom.current().nextInt(8));
        try (var st = c.createStatement()) {
          var r = st.executeQuery("select step(" + w + "," + (n + 1) + ")");
          r.next();
          tx.println("L " + w + " " + (n + 1) + " " + lsn(r.getString(1)));
          st.execute("commit;begin;select pg_current_wal_insert_lsn()");
          while (!st.getMoreResults())
            ;
          r = st.getResultSet();
          r.next();
          n++;
          tx.println("H " + w + " " + n + " " + lsn(r.getString(1)) + " " + now());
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
        for (String s : q) {
          var r = st.executeQuery(s);
          r.next();
          a.add(r.getString(1));
          nap(120);
        }
        st.execute("commit");
      } else {
        var r = st.executeQuery("select (" + String.join("),(", q) + ")");
        r.next();
        for (int i = 1; i <= q.size(); i++) a.add(r.getString(i));
      }
    }
    rd.println(t0 + "|" + now() + "|" + host + "|" + kind + "|" + w + "|" + String.join("|", a));
  }

  static void reader(String kind, boolean rr, int at, String[] H) {
    Connection c = null;
    boolean roam = kind.equals("probe");
    while (true) {
      long t0 = now();
      try {
        if (c == null) c = con(H[at], roam ? 2 : 20);
        read(c, H[at], kind, ThreadLocalRandom.current().nextInt(33), rr, null);
        nap(roam ? 10 : 50);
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
      rd = new PrintStream(d + "/promoted");
      try (var c = con(H[0], 100)) {
        for (int w = 0; w < 33; w++) read(c, H[0], "parts", w, false, x[3]);
        for (String k : List.of("shape", "rates")) read(c, H[0], k, 0, false, x[3]);
      }
      return;
    }
    tx = new PrintStream(d + "/tx");
    rd = new PrintStream(d + "/rd");
    err = new PrintStream(d + "/err");
    for (int w = 0; w < 33; w++) {
      int v = w;
      go(() -> writer(x[1], v));
    }
    go(() -> reader("probe", false, 0, H));
    for (int i = 0; i < H.length; i++)
      for (String k : List.of("parts", "shape", "rates", "extra"))
        for (boolean rr : new boolean[] {false, true}) {
          int a = i;
          go(() -> reader(k, rr, a, H));
        }
  }
}
