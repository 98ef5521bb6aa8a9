package tidemark.lab.bench;

import static tidemark.lab.bench.PhaseMeter.rounded;

import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.regex.Pattern;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.bench.BenchReport.Cost;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.rig.Wait;

/** Times a backlog from the source's WAL into the queues, while nothing is applied. */
final class CapturePhase {
  /** Has the nodes log the pauses of their garbage collectors. */
  static final String JVM_OPTION = "-Xlog:gc";

  private static final Pattern PAUSE = Pattern.compile("(?m)\\) Pause .* ([0-9.]+)ms$");
  private static final Duration POLL = Duration.ofMillis(50);

  /**
   * All but {@code startSeconds} is of the time from the first queued transaction to the last.
   *
   * @param startSeconds from the order to start capture until the first one was queued
   * @param cores of all of Tidemark's nodes
   * @param gcPauses of the nodes that may capture
   */
  record Report(
      long rows,
      double startSeconds,
      double seconds,
      double rowsPerSecond,
      double cores,
      long gcPauses,
      double gcPausedMs,
      double gcLongestMs,
      Map<String, Cost> roles) {}

  private final TidemarkCluster cluster;
  private final BenchServers servers;
  private final Duration patience;
  private Lsn end;

  CapturePhase(TidemarkCluster cluster, BenchServers servers, Duration patience) {
    this.cluster = cluster;
    this.servers = servers;
    this.patience = patience;
  }

  /** The replica is left to apply the backlog, up to {@link #end}. */
  Report measure(long transactions) {
    Replicator.Applying applying = cluster.applying().orElseThrow();
    applying.stop();
    cluster.stopCapture();
    LoadedSource source = servers.source();
    long rowsBefore = source.counts().rows();
    Lsn first = source.buildBacklog(1);
    end = transactions > 1 ? source.buildBacklog(transactions - 1) : first;
    long rows = source.counts().rows() - rowsBefore;
    servers.checkpoint();

    PhaseMeter starting = new PhaseMeter(Map::of);
    cluster.startCapture();
    await(applying, first);
    double startSeconds = starting.seconds();
    PhaseMeter meter = new PhaseMeter(cluster::usageByRole);
    long earlierPauses = pauses(0).getCount();
    await(applying, end);
    double seconds = meter.seconds();
    Map<String, Cost> costs = meter.costs();
    DoubleSummaryStatistics pauses = pauses(earlierPauses);
    applying.start();
    return new Report(
        rows,
        rounded(startSeconds),
        rounded(seconds),
        Math.rint((double) rows / seconds),
        rounded(costs.values().stream().mapToDouble(Cost::cores).sum()),
        pauses.getCount(),
        rounded(pauses.getSum()),
        rounded(Math.max(0, pauses.getMax())),
        costs);
  }

  /** The backlog's last commit. */
  Lsn end() {
    return end;
  }

  /** It asks seldom, since each answer costs the gate some time. */
  private void await(Replicator.Applying applying, Lsn lsn) {
    for (long began = System.nanoTime(); !applying.hasReceived(lsn); Wait.sleep(POLL)) {
      cluster.requireHealthy();
      if (System.nanoTime() - began > patience.toNanos()) {
        throw new ProblemException(
            "the backlog does not reach the queues", cluster.logTails(), "See --catch-up.");
      }
    }
  }

  /** In milliseconds, without the first so many. */
  private DoubleSummaryStatistics pauses(long skipped) {
    return PAUSE
        .matcher(cluster.captureLogs())
        .results()
        .skip(skipped)
        .mapToDouble(pause -> Double.parseDouble(pause.group(1)))
        .summaryStatistics();
  }
}
