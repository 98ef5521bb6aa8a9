package tidemark.lab.bench;

import static tidemark.lab.bench.PhaseMeter.rounded;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tidemark.core.ProblemException;
import tidemark.core.gate.AgeHistogram;
import tidemark.core.gate.CommitAges;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Wait;
import tidemark.node.status.Status;
import tidemark.node.status.StatusReport;

/**
 * Finds where the time of one phase goes, from when it is made until it is finished. It samples the
 * replica's wait events and, in a drain, the status, each on a thread of its own.
 */
final class WhereMeter implements AutoCloseable {
  private static final Duration WAITS_INTERVAL = Duration.ofMillis(20);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(100);
  private static final int LISTED = 6;
  private static final String RUNNING = "running";

  /** Tidemark's connections and workers, a subscription's workers, and a standby's replay. */
  private static final String WRITERS =
      """
      SELECT pid, coalesce(wait_event, '%s') FROM pg_stat_activity
      WHERE application_name ~ '^tidemark apply'
        OR backend_type ~ '^(tidemark|startup|logical replication .*worker)'"""
          .formatted(RUNNING);

  private final Replicator replicator;
  private final MachineCounters before;
  private final Map<String, Double> threadsBefore;
  private final List<CommitAges.Stage> agesBefore;
  private final CompletableFuture<WhereReport.Writers> writers;
  private final CompletableFuture<Map<String, WhereReport.Finish>> finishes;
  private volatile boolean sampling = true;

  /** {@code backlogEnd} is present in a drain. */
  WhereMeter(Replicator replicator, Database replica, Optional<Lsn> backlogEnd) {
    this.replicator = replicator;
    agesBefore = backlogEnd.isPresent() ? List.of() : ages();
    threadsBefore = threadSeconds();
    before = MachineCounters.now();
    writers = CompletableFuture.supplyAsync(() -> sampleWriters(replica), WhereMeter::spawn);
    finishes =
        CompletableFuture.supplyAsync(
            () -> backlogEnd.map(this::timeStages).orElse(Map.of()), WhereMeter::spawn);
  }

  private static void spawn(Runnable task) {
    new Thread(task, "where").start();
  }

  WhereReport finish() {
    WhereReport.Machine machine = MachineCounters.now().since(before);
    double seconds = seconds();
    Map<String, Double> threads = threadSeconds();
    threads.replaceAll((name, used) -> (used - threadsBefore.getOrDefault(name, 0.0)) / seconds);
    close();
    return new WhereReport(machine, agesSince(), finishes.join(), writers.join(), top(threads));
  }

  @Override
  public void close() {
    sampling = false;
  }

  private double seconds() {
    return (double) (System.nanoTime() - before.nanos()) / 1e9;
  }

  private Map<String, Double> threadSeconds() {
    Map<String, Double> all = new HashMap<>();
    replicator
        .processes()
        .forEach(
            (node, pid) ->
                MachineCounters.threadSeconds(pid)
                    .forEach((thread, seconds) -> all.put(node + " " + thread, seconds)));
    return all;
  }

  private List<CommitAges.Stage> ages() {
    return replicator.report().map(StatusReport::ages).orElse(List.of());
  }

  /** Empty if the gate has begun a new term meanwhile, and so has started to count again. */
  private Map<String, WhereReport.Age> agesSince() {
    Map<String, WhereReport.Age> ages = new LinkedHashMap<>();
    List<CommitAges.Stage> now = agesBefore.isEmpty() ? List.of() : ages();
    for (int i = 0; i < Math.min(now.size(), agesBefore.size()); i++) {
      AgeHistogram since = now.get(i).ages().since(agesBefore.get(i).ages());
      if (since.count() > 0 && since.counts().stream().allMatch(count -> count >= 0)) {
        ages.put(
            now.get(i).name(),
            new WhereReport.Age(
                rounded(since.quantileMillis(0.5).orElseThrow()),
                rounded(since.quantileMillis(0.99).orElseThrow())));
      }
    }
    return ages;
  }

  private WhereReport.Writers sampleWriters(Database replica) {
    Map<String, Double> waits = new HashMap<>();
    Map<Integer, Double> running = new HashMap<>();
    int samples = 0;
    try (Connection connection = replica.connect();
        PreparedStatement query = connection.prepareStatement(WRITERS)) {
      do {
        try (ResultSet rows = query.executeQuery()) {
          while (rows.next()) {
            waits.merge(rows.getString(2), 1.0, Double::sum);
            running.merge(rows.getInt(1), rows.getString(2).equals(RUNNING) ? 1.0 : 0, Double::sum);
          }
        }
        samples++;
        Wait.sleep(WAITS_INTERVAL);
      } while (sampling);
    } catch (SQLException e) {
      throw new ProblemException("cannot sample the replica's wait events", e.toString(), "");
    }
    double count = samples;
    waits.replaceAll((event, seen) -> seen / count);
    List<Double> busy =
        running.values().stream()
            .map(seen -> rounded(seen / count))
            .sorted(Comparator.reverseOrder())
            .toList();
    return new WhereReport.Writers(
        busy.size(),
        top(waits),
        busy.isEmpty()
            ? busy
            : List.of(busy.get(0), busy.get(busy.size() / 2), busy.get(busy.size() - 1)));
  }

  /** The last look comes after the phase, so that every stage is seen to finish. */
  private Map<String, WhereReport.Finish> timeStages(Lsn end) {
    Map<String, Map<Integer, Double>> secondsByStage = new LinkedHashMap<>();
    for (boolean last = false; !last; ) {
      last = !sampling;
      Optional<Status> status = replicator.report().map(StatusReport::status);
      double seconds = rounded(seconds());
      for (Status.Channel channel : status.map(Status::channels).orElse(List.of())) {
        Map<String, String> positions = new LinkedHashMap<>();
        positions.put("captured", status.orElseThrow().source().readLsn());
        positions.put("queued", channel.watermarkLsn());
        positions.put("applied", channel.resolvedLsn());
        positions.forEach(
            (stage, lsn) -> {
              if (lsn != null && Lsn.parse(lsn).covers(end)) {
                secondsByStage
                    .computeIfAbsent(stage, unused -> new HashMap<>())
                    .putIfAbsent(channel.channel(), seconds);
              }
            });
      }
      Wait.sleep(STATUS_INTERVAL);
    }
    Map<String, WhereReport.Finish> finished = new LinkedHashMap<>();
    secondsByStage.forEach(
        (stage, byChannel) -> {
          List<Double> sorted = byChannel.values().stream().sorted().toList();
          int last = sorted.size() - 1;
          finished.put(
              stage,
              new WhereReport.Finish(
                  sorted.get(last / 2), sorted.get(last * 9 / 10), sorted.get(last)));
        });
    return finished;
  }

  private static Map<String, Double> top(Map<String, Double> shares) {
    Map<String, Double> highest = new LinkedHashMap<>();
    shares.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(LISTED)
        .forEach(each -> highest.put(each.getKey(), rounded(each.getValue())));
    return highest;
  }
}
