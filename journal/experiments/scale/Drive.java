package tidemark.lab.checker;

import java.lang.reflect.Field;
import java.sql.*;
import java.time.Duration;
import java.util.*;
import tidemark.core.log.Lsn;
import tidemark.lab.bank.*;
import tidemark.lab.driver.*;
import tidemark.lab.ledger.CoreLedger;
import tidemark.lab.rig.*;
import tidemark.lab.workload.*;
import tidemark.node.Json;

/**
 * Runs a workload on a PostgreSQL source that has a machine to itself, checks every read of each site, and prints a line of JSON for
 * each result. {@code tidemark verify} can then compare all rows.
 *
 * <p>Drive SOURCE_HOST STANDBY_HOST bank|core SITE=URI... STEP...
 *
 * <ul>
 *   <li>{@code lag:RATE:WARM_UP:SECONDS} gives the lag of each site and of the standby, and each time that a reader had no answer.
 *   <li>{@code share:TRANSACTIONS:ROUNDS} gives the source's highest rate with the standby, with Tidemark, and with neither.
 *   <li>{@code at:SECONDS} prolongs the next warm-up until so long after this program's start, for a timetable of faults.
 * </ul>
 */
public class Drive {
  static final Duration PATIENCE = Duration.ofMinutes(4);
  static final int TELLERS = Integer.getInteger("tellers", 12);
  static final double SIZE = Double.parseDouble(System.getProperty("size", "1"));

  /** No whole-table reads: they would take a head's two cores for seconds. */
  static final Readers READERS = new Readers(4, 100, Readers.DEFAULT.mix(), 0.2, 0);

  static final Map<String, Checker> sites = new LinkedHashMap<>();
  static Database source;
  static Database standby;
  static DrivenSource load;
  static long startAt;

  public static void main(String[] given) throws Exception {
    long started = now();
    new Database(given[0], 5432, "postgres")
        .execute("SELECT pg_create_physical_replication_slot('standby', true)", "CREATE DATABASE bank");
    source = new Database(given[0], 5432, "bank");
    standby = new Database(given[1], 5432, "postgres");
    long seed = System.currentTimeMillis() % 1_000_000;
    load = given[2].equals("core")
        ? CoreLedger.open(source, CoreSchema.of(500, SIZE, Integer.getInteger("rate", 10_000), 1, Optional.empty()), seed, pace(1))
        : Bank.open(source, BankLoad.of(seed, (int) (1e6 * SIZE), BankLoad.Keys.SKEWED, 1).withTellers(TELLERS, 32));
    source.execute("CREATE ROLE tidemark SUPERUSER LOGIN");
    for (String step : List.of(given).subList(3, given.length)) {
      String[] parts = step.split(step.contains("=") ? "=" : ":");
      switch (parts[0]) {
        case "lag" -> lag(Integer.parseInt(parts[1]), Integer.parseInt(parts[2]), Integer.parseInt(parts[3]));
        case "at" -> startAt = started + Integer.parseInt(parts[1]);
        case "share" -> share(Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
        default -> sites.put(parts[0], Checker.start(parts[1], load.oracle(), READERS));
      }
    }
    Lsn end = load.stopLoad();
    sites.forEach((name, checker) -> print("site", name, "seed", seed, "caught_up", checker.awaitLsn(end, PATIENCE), "check", checker.stop()));
    System.exit(0);
  }

  static Pace pace(int rate) {
    return new Pace(rate, TELLERS, 32, 1);
  }

  static void lag(int rate, int warmUp, int seconds) throws Exception {
    attach(true, true);
    Field pace = DrivenSource.class.getDeclaredField("pace");
    pace.setAccessible(true);
    pace.set(load, pace(rate));
    load.startLoad();
    print("loading", rate, "at", now());
    Thread.sleep(1000L * warmUp);
    Thread.sleep(Math.max(0, 1000 * startAt - System.currentTimeMillis()));
    long began = now();
    long before = load.counts().committed();
    load.takeCommitP99Ms();
    Map<String, LagProbe> probes = new LinkedHashMap<>();
    Map<String, Map<Long, Long>> gaps = new HashMap<>();
    LagTally replayed = new LagTally(LoadedSource.nowMicros());
    List<Thread> watchers = new ArrayList<>(List.of(new Thread(() -> watchStandby(replayed))));
    sites.forEach((name, checker) -> {
      probes.put(name, checker.probeLag(load));
      gaps.put(name, new TreeMap<>());
      watchers.add(new Thread(() -> watchAnswers(checker, gaps.get(name))));
    });
    watchers.forEach(Thread::start);
    Thread.sleep(1000L * seconds);
    print("offered", rate, "committed", (load.counts().committed() - before) / seconds, "commit_p99_ms", Math.round(load.takeCommitP99Ms()),
        "physical", isPhysical(), "span", began + ":" + now());
    load.stopLoad();
    Map<String, LagReport> reports = new LinkedHashMap<>();
    probes.forEach((name, probe) -> reports.put(name, probe.finish(PATIENCE)));
    Wait.until(PATIENCE, replayed::allSeen);
    reports.put("standby", replayed.report(LoadedSource.nowMicros(), 0));
    for (Thread watcher : watchers) {
      watcher.interrupt();
      watcher.join();
    }
    reports.forEach((name, lag) -> print("site", name, "p50_ms", Math.round(lag.p50Ms()), "p99_ms", Math.round(lag.p99Ms()),
        "max_ms", Math.round(lag.maxMs()), "seconds_above_1s", lag.secondsAbove1s(), "never_seen", lag.neverSeen(),
        "violations", sites.containsKey(name) ? sites.get(name).report().violations() : null, "unanswered_ms_by_second", gaps.get(name),
        "worst_ms_by_second", lag.timeline().stream().map(second -> Math.round(second.maxMs())).toList()));
  }

  static void watchStandby(LagTally tally) {
    Thread self = Thread.currentThread();
    long began = LoadedSource.nowMicros();
    load.onCommit((lsn, scheduled) -> {
      if (scheduled >= began && self.isAlive()) {
        tally.committed(lsn, scheduled);
      }
    });
    try (Connection connection = standby.connect();
        PreparedStatement query = connection.prepareStatement("SELECT pg_last_wal_replay_lsn()::text")) {
      for (; ; Thread.sleep(1)) {
        try (ResultSet row = query.executeQuery()) {
          row.next();
          tally.seen(Lsn.parse(row.getString(1)).bits(), LoadedSource.nowMicros());
        }
      }
    } catch (InterruptedException | SQLException ended) {
      // What the standby has not shown counts as never seen.
    }
  }

  /** Notes each time above 300 ms without an answer, under the second in which it began. */
  static void watchAnswers(Checker checker, Map<Long, Long> gaps) {
    long began = System.currentTimeMillis();
    try (CheckedReader reader = checker.availabilityReader()) {
      for (long answers = 0, since = began; ; Thread.sleep(10)) {
        long now = System.currentTimeMillis();
        if (now - since > 300) {
          gaps.put((since - began) / 1000, now - since);
        }
        if (reader.answered() > answers) {
          answers = reader.answered();
          since = now;
        }
      }
    } catch (InterruptedException ended) {
      // The step is over.
    }
  }

  /** Every other round has the opposite order, so that a drift favours none. */
  static void share(int transactions, int rounds) {
    List<String> turns = new ArrayList<>(List.of("tidemark", "standby", "neither"));
    for (int round = 0; round < rounds; round++, Collections.reverse(turns)) {
      for (String turn : turns) {
        attach(turn.equals("tidemark"), turn.equals("standby"));
        long began = now();
        double rate = load.commitAtFullSpeed(transactions);
        print("with", turn, "tx_per_second", Math.round(rate), "physical", isPhysical(), "span", began + ":" + now());
        load.stopLoad();
      }
    }
  }

  /** Returns once those that are wanted have caught up, and the others have no connection. */
  static void attach(boolean tidemark, boolean physicalStandby) {
    source.execute("ALTER ROLE tidemark " + (tidemark ? "LOGIN" : "NOLOGIN"));
    standby.execute("ALTER SYSTEM " + (physicalStandby ? "RESET primary_conninfo" : "SET primary_conninfo = ''"), "SELECT pg_reload_conf()");
    Lsn end = load.buildBacklog(1);
    if (tidemark) {
      sites.forEach((name, checker) -> require(checker.awaitLsn(end, PATIENCE), name + " does not catch up: " + checker.report()));
      Wait.until(Duration.ofMinutes(1), () -> load.buildBacklog(1) != null && isPhysical());
    } else {
      await(source, "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity WHERE usename = 'tidemark'");
    }
    await(source, "SELECT active = " + physicalStandby + " FROM pg_replication_slots WHERE slot_name = 'standby'");
    if (physicalStandby) {
      await(standby, "SELECT pg_last_wal_replay_lsn() >= '" + end + "'");
    }
    if (tidemark) {
      // Advancing the slot over the backlog is work for the source too, and must not fall into the next measurement.
      Wait.until(Duration.ofSeconds(30), () -> load.buildBacklog(1) != null && source.value(
          "SELECT bool_and(confirmed_flush_lsn >= '" + end + "') FROM pg_replication_slots WHERE slot_name ^@ 'tidemark'").equals("t"));
    }
  }

  static boolean isPhysical() {
    return source.value("SELECT count(*) > 0 FROM pg_stat_replication WHERE application_name ^@ 'tidemark physical' AND NOT EXISTS"
        + " (SELECT FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid WHERE usename = 'tidemark' AND plugin IS NOT NULL"
        + " AND state <> 'startup')").equals("t");
  }

  static void await(Database server, String condition) {
    require(Wait.until(PATIENCE, () -> server.value(condition).equals("t")), "never true: " + condition);
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      print("failed", otherwise);
      System.exit(1);
    }
  }

  static long now() {
    return System.currentTimeMillis() / 1000;
  }

  static void print(Object... namesAndValues) {
    Map<Object, Object> line = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      line.put(namesAndValues[i], namesAndValues[i + 1]);
    }
    line.values().removeIf(Objects::isNull);
    System.out.println(Json.write(line));
  }
}
