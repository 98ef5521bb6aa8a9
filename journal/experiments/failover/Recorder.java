package tidemark.lab.checker;

import java.io.PrintStream;
import java.nio.file.*;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.*;
import tidemark.lab.bank.*;
import tidemark.lab.rig.Database;
import tidemark.lab.workload.Readers;

/**
 * Runs the bank on a PostgreSQL source, checks every read of the replica, and writes each second's lag to FOLDER/lag (one
 * connection that reads without pause) and FOLDER/pool (a read every 20 ms, on any free connection of 32). FOLDER/gaps has the
 * longest time without an answer in each 5 s. Once FOLDER/stop exists it compares every row, and ends.
 *
 * <p>Recorder SOURCE_HOST REPLICA_URI RATE FOLDER
 */
public class Recorder {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  public static void main(String[] given) throws Exception {
    Path folder = Path.of(given[3]);
    long seed = System.currentTimeMillis() % 1_000_000;
    BankLoad load = BankLoad.of(seed, 200_000, BankLoad.Keys.SKEWED, Double.parseDouble(given[2]));
    Bank bank = Bank.open(new Database(given[0], 5432, "bank"), load.withTellers(8, 32));
    bank.database().execute("CREATE ROLE tidemark SUPERUSER LOGIN");
    // No whole-table reads until the end: they would take a head's two cores for seconds.
    Readers readers = new Readers(4, 100, Readers.DEFAULT.mix(), 0.2, 0);
    Checker checker = Checker.start(given[1], bank.oracle(), readers);
    checker.awaitLsn(bank.buildBacklog(1), TIMEOUT);
    bank.startLoad();
    long began = System.currentTimeMillis();
    LagProbe probe = checker.probeLag(bank);
    LagTally pooled = probeWithPool(given[1], bank);
    PrintStream gaps = new PrintStream(folder.resolve("gaps").toFile());
    for (CheckedReader witness = checker.availabilityReader(); !Files.exists(folder.resolve("stop")); ) {
      Thread.sleep(5000);
      long answered = witness.answered();
      while (witness.answered() == answered && witness.longestGapSeconds() < 60) {
        Thread.sleep(5); // A gap must not be cut in two.
      }
      gaps.printf("%d %.3f %.0f%n", System.currentTimeMillis() / 1000, witness.longestGapSeconds(), bank.takeCommitP99Ms());
      witness.close();
      witness = checker.availabilityReader();
      write(folder.resolve("lag"), began, probe.report());
      write(folder.resolve("pool"), began, pooled.report(LoadedSource.nowMicros(), 0));
      Files.writeString(folder.resolve("check"), "seed " + seed + " " + checker.report() + "\n");
    }
    Files.writeString(folder.resolve("check"), "seed " + seed + " all rows compared " + checker.finish(bank.stopLoad(), TIMEOUT) + "\n");
    System.exit(0);
  }

  /** Unlike the lab's probe, this one does not wait for a read that hangs before it makes the next. */
  static LagTally probeWithPool(String replica, Bank bank) {
    LagTally tally = new LagTally(LoadedSource.nowMicros());
    bank.onCommit(tally::committed);
    SynchronousQueue<Boolean> due = new SynchronousQueue<>(true);
    for (int i = 0; i < 32; i++) {
      SqlClient client = new SqlClient(replica, new Findings());
      Executors.newSingleThreadExecutor().submit(() -> {
        while (due.take()) {
          client.read(List.of(bank.oracle().probe()), false).ifPresent(seen -> tally.seen(seen.lsn().bits(), LoadedSource.nowMicros()));
        }
        return null;
      });
    }
    Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(() -> due.offer(true), 0, 20, TimeUnit.MILLISECONDS);
    return tally;
  }

  static void write(Path file, long began, LagReport report) throws Exception {
    StringBuilder lines = new StringBuilder();
    for (LagReport.Second each : report.timeline()) {
      lines.append("%.1f %d %.0f %.0f%n".formatted(began / 1e3 + each.second(), each.transactions(), each.p50Ms(), each.maxMs()));
    }
    Files.writeString(file, lines);
  }
}
