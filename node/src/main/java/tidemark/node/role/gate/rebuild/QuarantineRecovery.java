package tidemark.node.role.gate.rebuild;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.controller.ClusterSnapshot;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.gate.CopyPhase;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ExponentialBackoff;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.StorageForm;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.SchemaHistory;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.TableResyncSource;
import tidemark.node.role.gate.term.LeaderTerm;

/**
 * Requests a resync of the tables that any copy has quarantined, that is, closed on that server
 * only.
 *
 * <p>A resync reads the whole table on the source, and closes it on every site. So a table that
 * could not be created is resynced only when a trial shows that it now can be. Only a resync can
 * tell whether its rows will be accepted, so the pauses between resyncs grow.
 */
public final class QuarantineRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(QuarantineRecovery.class);
  private static final long POLL_MILLIS = 200;
  private static final Duration FIRST_TRIAL_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_TRIAL_PAUSE = Duration.ofSeconds(15);
  private static final Duration TRIAL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FIRST_RESYNC_PAUSE = Duration.ofSeconds(2);
  private static final Duration LONGEST_RESYNC_PAUSE = Duration.ofMinutes(1);
  private static final Duration HISTORY_KEPT = Duration.ofHours(1);

  /** A trial keeps the copy from making schema changes, so it takes only a few relations. */
  private static final int RELATIONS_PER_TRIAL = 16;

  private final LeaderTerm term;

  /** By table. An entry is forgotten when its table has been out of quarantine for long. */
  private final Map<Integer, CopyHistory> histories = new HashMap<>();

  private final Map<String, ExponentialBackoff> trials = new HashMap<>();

  /** Until a copy has got this far, its quarantine does not show what has been asked for. */
  private Lsn requested = Lsn.ZERO;

  private static final class CopyHistory {
    final ExponentialBackoff backoff =
        new ExponentialBackoff(FIRST_RESYNC_PAUSE, LONGEST_RESYNC_PAUSE, System.nanoTime());
    long lastFailureNanos = System.nanoTime();

    /** The pause begins when the resync has ended, however long that takes. */
    boolean underWay;

    long requestedNanos;
  }

  public QuarantineRecovery(LeaderTerm term) {
    this.term = term;
  }

  public void start(Scope scope) {
    scope.spawnAfterWithRetry(
        term.controller().spec().startDelay(0),
        new Retry("reopening closed tables"),
        unused -> watch());
  }

  private void watch() throws Exception {
    for (; ; Thread.sleep(POLL_MILLIS)) {
      long now = System.nanoTime();
      histories
          .values()
          .removeIf(each -> now - each.lastFailureNanos > HISTORY_KEPT.toNanos() && !each.underWay);
      for (ClusterSnapshot.Site site : term.controller().snapshot().sites()) {
        for (ClusterSnapshot.Copy copy : site.copies()) {
          recover(site, copy);
        }
      }
    }
  }

  private void recover(ClusterSnapshot.Site site, ClusterSnapshot.Copy copy) throws Exception {
    // A site that publishes by commit, and waits, commits nothing until the table is open again.
    boolean isUncommitted = site.spec().publishesByCommit();
    Lsn applied = (isUncommitted ? copy.laggard().resolved() : copy.consistent()).lsn();
    if (copy.phase() != CopyPhase.FOLLOWING || !applied.covers(requested)) {
      return;
    }
    Catalog source = site.catalogs().at(applied).catalog();
    if (isUncommitted && copy.quarantined().stream().anyMatch(QuarantinedRelation::isInForce)) {
      source = new SchemaHistory(term.zooKeeper(), term.setup()).at(Lsn.MAX);
      if (source.isResyncingAny()) {
        requested = requested.max(site.gate().lsn());
      }
    }
    recover(copy, applied, source);
  }

  private void recover(ClusterSnapshot.Copy copy, Lsn applied, Catalog source) throws Exception {
    List<QuarantinedRelation> quarantined =
        copy.quarantined().stream()
            .filter(each -> each.isInForce() && each.closes(applied))
            .toList();
    if (quarantined.stream().allMatch(each -> each.form() == StorageForm.FULL)) {
      trials.remove(copy.spec().name());
    }
    List<QuarantinedRelation> due = due(copy, quarantined, source);
    if (!due.isEmpty()) {
      try (Scope scope = new Scope()) {
        scope.runInterruptibly(
            "reopen", () -> requestResyncs(scope, source, withoutUncreatable(scope, copy, due)));
      }
    }
  }

  /** Leaves the tables that capture has closed to capture. */
  private List<QuarantinedRelation> due(
      ClusterSnapshot.Copy copy, List<QuarantinedRelation> quarantined, Catalog source) {
    histories.forEach(
        (id, history) -> {
          if (history.underWay && !source.closed().containsKey(id)) {
            history.underWay = false;
            history.lastFailureNanos = System.nanoTime();
            history.backoff.tried(history.requestedNanos, System.nanoTime());
          }
        });
    boolean trialDue =
        !trials.containsKey(copy.spec().name())
            || trials.get(copy.spec().name()).isDue(System.nanoTime());
    List<QuarantinedRelation> due = new ArrayList<>();
    for (QuarantinedRelation each : quarantined) {
      CopyHistory history = histories.computeIfAbsent(each.id(), id -> new CopyHistory());
      history.lastFailureNanos = System.nanoTime();
      if (!source.closed().containsKey(each.id())
          && history.backoff.isDue(System.nanoTime())
          && (each.form() == StorageForm.FULL || trialDue)) {
        due.add(each);
      }
    }
    return due;
  }

  private List<QuarantinedRelation> withoutUncreatable(
      Scope scope, ClusterSnapshot.Copy copy, List<QuarantinedRelation> due) {
    List<Integer> reduced =
        due.stream()
            .filter(each -> each.form() != StorageForm.FULL)
            .map(QuarantinedRelation::id)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(reduced);
    Set<Integer> sample =
        Set.copyOf(reduced.subList(0, Math.min(reduced.size(), RELATIONS_PER_TRIAL)));
    long started = System.nanoTime();
    Set<Integer> restorable = sample.isEmpty() ? Set.of() : restorable(scope, copy, sample);
    if (!sample.isEmpty() && restorable.isEmpty()) {
      trials
          .computeIfAbsent(
              copy.spec().name(),
              unused ->
                  new ExponentialBackoff(FIRST_TRIAL_PAUSE, LONGEST_TRIAL_PAUSE, System.nanoTime()))
          .tried(started, System.nanoTime());
    }
    return due.stream()
        .filter(each -> each.form() == StorageForm.FULL || restorable.contains(each.id()))
        .toList();
  }

  /** A copy that is busy or down must not hold up the others, and its own publisher reports it. */
  private Set<Integer> restorable(Scope scope, ClusterSnapshot.Copy copy, Set<Integer> sample) {
    Copy configured = term.config().copy(copy.spec().name());
    Replica replica =
        new Replica(term.config(), configured, term.setup().id(), term.setup().queues());
    try {
      Session session = replica.openAsOwner(scope, "reopen").withNetworkTimeout(TRIAL_TIMEOUT);
      return replica.layout().restorable(session, sample);
    } catch (SQLException | CopyNotBuiltException e) {
      LOG.debug("could not try to create the closed tables of {}", configured.name(), e);
      return Set.of();
    }
  }

  private void requestResyncs(Scope scope, Catalog catalog, List<QuarantinedRelation> relations)
      throws SQLException {
    if (relations.isEmpty()) {
      return;
    }
    for (QuarantinedRelation each : relations) {
      histories.get(each.id()).underWay = true;
      histories.get(each.id()).requestedNanos = System.nanoTime();
    }
    Optional<TableResyncSource> resyncSource =
        Source.of(term.config()).tableResyncSource(scope, term.setup().slot());
    if (resyncSource.isEmpty()) {
      return;
    }
    Map<String, List<Integer>> tablesByError = new HashMap<>();
    for (QuarantinedRelation each : relations) {
      LOG.info(
          "requesting a resync of {}, which the replica has closed", catalog.nameOf(each.id()));
      // A parent is tried again at any such request, and has no rows to copy.
      List<Integer> tables = tablesByError.computeIfAbsent(each.error(), key -> new ArrayList<>());
      catalog.table(each.id()).ifPresent(table -> tables.add(table.id()));
    }
    for (Map.Entry<String, List<Integer>> each : tablesByError.entrySet()) {
      SchemaChange close =
          new SchemaChange.Close(
              each.getValue(), ClosureReason.Cause.REPLICA_FAILED, each.getKey());
      requested = resyncSource.get().announce(close);
    }
  }
}
