package tidemark.node.command.verify;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.base.terminal.ProgressBar;
import tidemark.node.io.source.SnapshotWatchdog;

/** Runs one pass over all tables, and a few more over those that were altered during a pass. */
public final class Verification {
  private static final int PASSES = 4;
  private static final long PAUSE_MILLIS = 1000;

  private final Config config;
  private final VerifyRequest request;
  private final Consumer<String> progress;
  private final Map<Integer, VerifyReport.Outcome> outcomes = new HashMap<>();

  /** What the last pass found wrong with a relation, other than single rows. */
  private final Map<Integer, List<String>> suspicions = new HashMap<>();

  /** The ids of the tables without a final outcome; not known until a catalog has been read. */
  private Optional<Set<Integer>> pending = Optional.empty();

  /** The views and routines that the last pass found to differ. */
  private List<VerifyReport.Outcome> altered = List.of();

  /** {@code progress} receives messages about what is being done. */
  public Verification(Config config, VerifyRequest request, Consumer<String> progress) {
    this.config = config;
    this.request = request;
    this.progress = progress;
  }

  public VerifyReport run() throws Exception {
    if (!(config.source() instanceof DatabaseUri source)) {
      throw new ConfigException("a generator cannot be verified", "", "Name a PostgreSQL source.");
    }
    long started = System.nanoTime();
    for (int number = 0; number < PASSES && !pending.map(Set::isEmpty).orElse(false); number++) {
      Thread.sleep(number * PAUSE_MILLIS);
      progress.accept("taking a snapshot, which waits for the source's open transactions to end");
      boolean last = number == PASSES - 1;
      try (Scope scope = new Scope()) {
        scope.runInterruptibly("pass", () -> pass(scope, source, last));
      } catch (SQLException | ProblemException e) {
        if (!last
            && e instanceof SQLException sql
            && SnapshotWatchdog.GAVE_WAY.equals(sql.getSQLState())) {
          progress.accept(e.getMessage());
          continue;
        }
        if (outcomes.isEmpty()) {
          throw e instanceof SQLException ? new ProblemException(e.getMessage(), "", "") : e;
        }
        progress.accept(e.getMessage());
        break; // What has been found so far still holds.
      }
    }
    return VerifyReport.of(
        request.copiesIn(config).stream().map(Copy::name).toList(),
        Stream.concat(outcomes.values().stream(), altered.stream())
            .sorted(Comparator.comparing(VerifyReport.Outcome::table))
            .toList(),
        spareHeads(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - started));
  }

  private List<String> spareHeads() throws InterruptedException {
    List<String> tables = outcomes.values().stream().map(VerifyReport.Outcome::table).toList();
    List<String> doubts = new ArrayList<>();
    for (Site site : request.sitesWithHeadsIn(config)) {
      if (site.heads().size() > 1 && !request.rowsOnly()) {
        new SpareHeadCheck(site, tables).doubt().ifPresent(doubts::add);
      }
    }
    return doubts;
  }

  private void pass(Scope scope, DatabaseUri source, boolean last) throws Exception {
    AlignedSnapshots snapshots = new AlignedSnapshots(scope, config, source, request);
    VerifyPass pass = new VerifyPass(snapshots, request);
    if (pass.hasAWholeSite()) {
      altered = request.rowsOnly() ? List.of() : pass.alteredDefinitions();
      compare(scope, pass);
    } else if (!snapshots.isWorthRetrying() || last) {
      throw snapshots.noCopy();
    }
  }

  private void compare(Scope scope, VerifyPass pass) throws Exception {
    Set<Integer> ids = pending.orElseGet(() -> request.relationsIn(pass));
    pending = Optional.of(ids);
    Map<Integer, String> names = pass.names();
    // Any others have been dropped since the last pass.
    ids.forEach(outcomes::remove);
    ids.retainAll(names.keySet());
    List<Integer> relations = ids.stream().sorted(Comparator.comparing(names::get)).toList();
    for (int id : relations) {
      outcomes.put(
          id,
          VerifyReport.Outcome.notCompared(
              names.get(id), VerifyReport.Verdict.INCOMPLETE, "the source ended the snapshot"));
    }
    try (ProgressBar bar = new ProgressBar(progress);
        Scope comparing = scope.own(new Scope())) {
      AtomicInteger begun = new AtomicInteger();
      List<Task> comparisons = new ArrayList<>();
      for (int id : relations) {
        String name = names.get(id);
        comparisons.add(
            () -> {
              synchronized (this) {
                bar.step((double) begun.getAndIncrement() / relations.size(), "comparing " + name);
              }
              keep(id, name, pass.compare(id, name));
            });
      }
      comparing.runAll("comparing", request.jobs(), comparisons);
    }
  }

  private synchronized void keep(int id, String name, VerifyPass.Result found) {
    VerifyPass.Result result = confirmed(id, found);
    outcomes.put(id, result.outcome());
    if (result.isFinal()) {
      pending.orElseThrow().remove(id);
    } else {
      result.outcome().unchecked().forEach(why -> progress.accept(name + ": " + why));
    }
  }

  /**
   * A view is looked up by its present name and definition, whatever the snapshot. So DDL during a
   * pass can fake a mismatch, and one counts only if the next pass finds it too.
   */
  private VerifyPass.Result confirmed(int id, VerifyPass.Result result) {
    VerifyReport.Outcome outcome = result.outcome();
    List<String> earlier = suspicions.put(id, outcome.mismatches());
    if (outcome.mismatches().isEmpty()) {
      return result;
    }
    if (outcome.mismatches().equals(earlier)) {
      return new VerifyPass.Result(outcome, true);
    }
    String reason = "seen once, and not confirmed: " + String.join("; ", outcome.mismatches());
    return new VerifyPass.Result(
        VerifyReport.Outcome.notCompared(outcome.table(), VerifyReport.Verdict.INCOMPLETE, reason),
        false);
  }
}
