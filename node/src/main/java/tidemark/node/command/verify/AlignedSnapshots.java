package tidemark.node.command.verify;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.routing.RoutingPlan;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PastSnapshot;
import tidemark.node.io.replica.layouts.Layouts;
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.source.ExportedSnapshot;
import tidemark.node.io.source.Source;
import tidemark.node.status.BatchEndClient;

/**
 * The source in a snapshot, and as many copies as can be read at that snapshot's LSN. The heads are
 * in snapshots at later LSNs, which their copies can be read at too.
 */
final class AlignedSnapshots {
  /** A copy that can be read at the LSN. */
  record Frozen(
      Copy copy,
      SiteLayout layout,
      ComparedDatabase side,
      PastSnapshot.Taken snapshot,
      RoutingPlan plan) {}

  private record Waiting(SiteLayout layout, PastSnapshot snapshot, Setup setup) {}

  @FunctionalInterface
  private interface Step {
    void take(Copy copy) throws SQLException, InterruptedException;
  }

  private final Scope scope;
  private final List<Copy> wanted;
  private final Map<Copy, Frozen> frozen = new ConcurrentHashMap<>();
  private final Map<Copy, SQLException> failures =
      new ConcurrentSkipListMap<>(Comparator.comparing(Copy::name));
  private final Map<Copy, BatchEndClient> stopped = new ConcurrentHashMap<>();
  private final Map<String, HeadSnapshot> heads = new HashMap<>();
  private final Map<String, SQLException> headFailures = new TreeMap<>();
  private final Map<Integer, SourceRelation> relations;
  private final Lsn lsn;
  private final ComparedDatabase source;

  AlignedSnapshots(Scope scope, Config config, DatabaseUri uri, VerifyRequest request)
      throws Exception {
    this.scope = scope;
    wanted = request.copiesIn(config);

    Map<Copy, Waiting> waiting = new ConcurrentHashMap<>();
    forEachCopy(copy -> waiting.put(copy, announce(copy, request.timeout())));
    if (waiting.isEmpty()) {
      throw noCopy();
    }
    Database database = Database.source(uri);
    ExportedSnapshot export;
    try {
      for (Source.Slot slot :
          waiting.values().stream().map(w -> w.setup().slot()).distinct().toList()) {
        Source.of(config).released(scope, slot);
      }
      forEachCopy(
          copy -> {
            if (waiting.get(copy).layout().showsOnlyBatchEnds()) {
              stopped.put(copy, scope.own(new BatchEndClient(config, copy)));
            }
          });
      export = ExportedSnapshot.ofPresent(scope, database, this::allow);
    } catch (SQLException e) {
      throw new ProblemException(List.of(database.cannotUse(e)));
    }
    lsn = export.lsn();
    allow(lsn);
    source = ComparedDatabase.ofSource(scope, database, export, request.jobs());
    // These copies stand still until they are frozen, so they come before all else.
    forEachCopy(
        copy -> {
          if (stopped.containsKey(copy)) {
            freeze(copy, waiting.get(copy), request);
          }
        });
    relations = source.inSnapshot(session -> SourceRelation.readAll(session, config.selection()));
    forEachCopy(
        copy -> {
          if (copy.behindHead()) {
            waiting.get(copy).snapshot().await(lsn, request.timeout());
          } else if (!stopped.containsKey(copy)) {
            freeze(copy, waiting.get(copy), request);
          }
        });
    for (Site site : request.sitesWithHeadsIn(config)) {
      try {
        if (!failures.keySet().containsAll(site.copies())) {
          heads.put(site.name(), HeadSnapshot.take(scope, site, lsn, request.timeout()));
        }
      } catch (SQLException e) {
        headFailures.put(site.name(), e);
      }
    }
    forEachCopy(
        copy -> {
          if (copy.behindHead()) {
            Lsn shown = head(copy.site()).map(HeadSnapshot::lsn).orElse(lsn);
            waiting.get(copy).snapshot().await(shown, request.timeout());
            freeze(copy, waiting.get(copy), request);
          }
        });
  }

  private void allow(Lsn atMost) {
    stopped.values().forEach(batches -> batches.allow(atMost));
  }

  private void freeze(Copy copy, Waiting waiting, VerifyRequest request)
      throws SQLException, InterruptedException {
    PastSnapshot.Taken taken;
    try {
      taken = waiting.snapshot().takeAt(lsn, request.timeout());
    } finally {
      Optional.ofNullable(stopped.get(copy)).ifPresent(BatchEndClient::close);
    }
    ComparedDatabase side =
        new ComparedDatabase(scope, copy.name(), database(copy), taken.begin(), request.jobs());
    frozen.put(copy, new Frozen(copy, waiting.layout(), side, taken, waiting.setup().plan()));
  }

  Lsn lsn() {
    return lsn;
  }

  ComparedDatabase source() {
    return source;
  }

  /** What the source has at the LSN, by id. */
  Map<Integer, SourceRelation> relations() {
    return relations;
  }

  /** Empty if the site has none, or if it was not asked for or cannot be read. */
  Optional<HeadSnapshot> head(String site) {
    return Optional.ofNullable(heads.get(site));
  }

  /** In the order of the configuration. */
  List<Frozen> copies() {
    return wanted.stream().filter(frozen::containsKey).map(frozen::get).toList();
  }

  /** Why each of the other copies and heads cannot be read. */
  List<String> absences() {
    List<String> absences = new ArrayList<>();
    failures.forEach(
        (copy, e) -> absences.add("copy " + copy.name() + ": " + Database.firstLine(e)));
    headFailures.forEach(
        (site, e) -> absences.add("the head of site " + site + ": " + Database.firstLine(e)));
    return absences;
  }

  /** Whether a copy or a head is missing for a reason that a later LSN may well resolve. */
  boolean isWorthRetrying() {
    return !headFailures.isEmpty()
        || failures.values().stream().anyMatch(failure -> "40001".equals(failure.getSQLState()));
  }

  ProblemException noCopy() {
    return new ProblemException(
        "no copy can be read at the source's LSN",
        String.join("; ", absences()) + ".",
        "Tidemark has to be running, and the replica following the source."
            + (stopped.isEmpty()
                ? ""
                : " For real tables, give --config or --data-dir, so that the gate can be asked."));
  }

  private Waiting announce(Copy copy, Duration timeout) throws SQLException {
    Session holder = database(copy).open(scope, "verify").withNetworkTimeout(timeout);
    Setup setup =
        Setup.on(new Installation(holder))
            .orElseThrow(() -> new SQLException("the copy has not been built yet", "55000"));
    SiteLayout layout = Layouts.on(holder, copy.behindHead());
    return new Waiting(layout, new PastSnapshot(holder, layout), setup);
  }

  private static Database database(Copy copy) {
    return Database.replica(copy.uri());
  }

  /** Runs the step on all copies in parallel. A copy that fails is left out from then on. */
  private void forEachCopy(Step step) throws Exception {
    List<Task> tasks =
        wanted.stream()
            .filter(copy -> !failures.containsKey(copy))
            .<Task>map(
                copy ->
                    () -> {
                      try {
                        step.take(copy);
                      } catch (SQLException e) {
                        failures.put(copy, e);
                      }
                    })
            .toList();
    scope.runAll("freeze", tasks.size(), tasks);
  }
}
