package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.InjectionPoints;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.SourcePositionCheck;
import tidemark.node.command.promote.convert.RescuedRows;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.sequence.SequenceReading;
import tidemark.node.io.source.Source;
import tidemark.node.status.ClosedTables;
import tidemark.node.status.PauseClient;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;
import tidemark.node.status.StatusSummary;

/** Waits for a replicator that is running to bring the site as far as it can go. */
final class ReplicationDrain {
  private static final long POLL_MILLIS = 20;
  private static final long SETTLE_MILLIS = 500;
  private static final int MAX_ROUNDS = 5;
  private static final long REPORT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(40);
  private static final String WITHOUT_QUEUES =
      "Fix that and try again. To give up what the queues hold, and promote what the replica has,"
          + " run: tidemark promote --source-lost --replica URI";

  private final Config config;
  private final ReachableServers reachable;
  private final ProgressListener listener;
  private final long startedNanos = System.nanoTime();
  private boolean passesClosures = true;

  /** The site's name, once it has been told to publish the tables that it waits for as closed. */
  private String passingSite = "";

  ReplicationDrain(Config config, ReachableServers reachable, ProgressListener listener) {
    this.config = config;
    this.reachable = reachable;
    this.listener = listener;
  }

  /** Stops the source's writers, and applies all that they committed. */
  PromotionInputs everything(Scope scope, OldSource source, PromotionHooks hooks) throws Exception {
    Setup setup =
        Setup.on(new Installation(reachable.best().shards().get(0).session())).orElseThrow();
    Source.Slot slot = setup.slot();
    Source.of(config).released(scope, slot);
    checkNotBehind(source);
    source.checkCanStop();
    listener.say("catching up with the source, which is still taking writes");
    Lsn first = source.endOfWal();
    to(first, Optional.of(new StartWatch(System.nanoTime())), status -> false);
    awaitWithResyncs(first);
    // Again, since a gate may not have known at first where the queues end.
    checkNotBehind(source);
    source.checkIsRead(slot);
    PreFenceChecks.beforeStopping(
        reachable, config, source, () -> awaitWithResyncs(source.endOfWal()));
    hooks.beforeStop();
    awaitWithResyncs(source.endOfWal()); // The checks have taken a while.
    for (int round = 1; ; round++) {
      listener.say("closing the source, and ending its sessions");
      source.stopWrites();
      Lsn end = source.endOfWal();
      // Meanwhile the last commits are applied.
      String definitions = source.definitions();
      SequenceReading sequences = source.sequences();
      if (isReachedWithoutResync(end)) {
        String stop = source.checkStillStopped();
        return new PromotionInputs(
            end, definitions, sequences, stop, List.of(source.describeStop()), seconds(), null);
      } else if (round == MAX_ROUNDS) {
        throw new ProblemException(
            "tables keep being closed while the source is stopped",
            "A resync needs a new connection, which the closed source does not give.",
            "Promote when no migration is running.");
      }
      listener.say("a table has to be resynced first, so the source takes writes again meanwhile");
      source.letClientsIn();
      awaitWithResyncs(source.endOfWal());
    }
  }

  /** A site that waits for a closed table stops short of the target, and any other lacks it. */
  private boolean isReachedWithoutResync(Lsn target) throws SQLException, InterruptedException {
    Predicate<Status> hasClosed =
        status -> promotedSite(status).map(Status.Site::closed).isPresent();
    if (!to(target, Optional.empty(), hasClosed)) {
      return false;
    }
    ReachableServers.Best best = reachable.best(target);
    for (SiteServer shard : best.shards()) {
      if (!shard.closed(best.resolved().lsn()).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private void checkNotBehind(OldSource source) throws SQLException, InterruptedException {
    SourcePositionCheck.endOfWal(config, source.session(), reachable.best().resolved().lsn());
  }

  /**
   * Applies every transaction that the queues hold completely. A site that has stopped before a
   * closed table goes on unless the operator has chosen to end there. If it could not come back,
   * the operator has to choose first.
   *
   * @param end where the queues end for good, if that is known
   */
  PromotionInputs toGate(PromotionChoice choice, Optional<Lsn> end)
      throws SQLException, InterruptedException {
    boolean canGoBack = !reachable.best().primary().layout().showsOnlyBatchEnds();
    passesClosures = canGoBack && !choice.atLastWhole();
    Status status = awaitGate();
    for (long left = SETTLE_MILLIS;
        left > 0 && !gate(status).covers(end.orElse(Lsn.ZERO));
        left -= POLL_MILLIS) {
      Thread.sleep(POLL_MILLIS);
      status = awaitGate();
    }
    Lsn gate = Lsn.ZERO;
    boolean isHeld = false;
    // Frames that were in flight may still advance the gate.
    for (int round = 0; round < MAX_ROUNDS && !gate.covers(siteGate(status)); round++) {
      gate = siteGate(status);
      listener.say("applying up to the gate, " + gate);
      long knownSince = System.nanoTime();
      boolean mayBeHeld = !canGoBack && !passesClosures;
      boolean isReached =
          to(gate, Optional.empty(), it -> mayBeHeld && waitForClosedTables(it).isPresent());
      if (!isReached || end.filter(gate::covers).isEmpty()) {
        TimeUnit.NANOSECONDS.sleep(
            knownSince + TimeUnit.MILLISECONDS.toNanos(SETTLE_MILLIS) - System.nanoTime());
      }
      status = mayBeHeld ? awaitNamesOfHolds() : awaitGate();
      if (mayBeHeld && (!isReached || !siteGate(status).covers(gate(status)))) {
        gate = reachable.best().resolved().lsn();
        if (choice.atLastWhole()) {
          isHeld = true;
          break;
        }
        status = passClosedTables(status, choice, gate);
      }
    }
    InjectionPoints.reach("drained-to-the-gate");
    awaitCopiesWithMoreTables(gate);
    List<String> notes = new ArrayList<>();
    Lsn highest =
        status.channels().stream().map(c -> Lsn.parse(c.watermarkLsn())).reduce(gate, Lsn::max);
    if (isHeld || !siteGate(status).covers(gate(status))) {
      notes.add(
          "The site ends at the last LSN before tables were closed. What the queues hold up to %s is left out."
              .formatted(gate(status)));
    } else if (!gate.covers(gate(status))) {
      notes.add(
          "The gate was still moving, so the source is not lost. Stop its writers: what they commit"
              + " beyond the final LSN is left out.");
    } else if (!gate.covers(highest)) {
      notes.add(
          "Some queues reach %s, but not all. The transactions between the gate and there are left out."
              .formatted(highest));
    }
    return PromotionInputs.ofLostSource(gate, notes, seconds());
  }

  /**
   * For a tail that full queues hold back. Real tables apply nothing beyond a closed table until
   * the operator has chosen. Returns false if the site is to end there, and so needs no more.
   */
  boolean makeRoom(PromotionChoice choice) throws SQLException, InterruptedException {
    Status status = awaitGate();
    if (!reachable.best().primary().layout().showsOnlyBatchEnds()
        || waitForClosedTables(status).isEmpty()) {
      return true;
    } else if (choice.atLastWhole()) {
      return false;
    }
    passClosedTables(status, choice, reachable.best().resolved().lsn());
    return true;
  }

  private Optional<Status.Wait> waitForClosedTables(Status status) {
    return promotedSite(status)
        .map(Status.Site::waitingFor)
        .filter(wait -> wait.cause() == Status.Cause.CLOSED_TABLE);
  }

  /** A gate that has just started knows where a site waits before it knows for which tables. */
  private Status awaitNamesOfHolds() throws InterruptedException {
    for (long began = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      Status status = awaitGate();
      if (siteGate(status).covers(gate(status))
          || !awaitedTables(status).isEmpty()
          || System.nanoTime() - began > STALL_TIMEOUT.toNanos()) {
        return status;
      }
    }
  }

  private List<ClosedTables.Table> awaitedTables(Status status) {
    return promotedSite(status).map(Status.Site::closed).stream()
        .flatMap(closed -> closed.tables().stream())
        .filter(ClosedTables.Table::awaited)
        .toList();
  }

  /** Fails unless the operator has named all that the site waits for. Returns the next status. */
  private Status passClosedTables(Status status, PromotionChoice choice, Lsn whole)
      throws SQLException, InterruptedException {
    Optional<Status.Site> site = promotedSite(status);
    SortedMap<String, String> missing = new TreeMap<>();
    awaitedTables(status).forEach(table -> missing.put(table.name(), table.reason()));
    if (missing.isEmpty()) {
      throw new ProblemException(
          "the site waits at %s for a table that it cannot name".formatted(whole),
          explainWait(status, site),
          "Try again. To end there, add --at-last-whole.");
    }
    choice.among(
        new PromotionChoice.Ending(new TimedLsn(gate(status), 0), missing),
        Optional.of(new PromotionChoice.Ending(new TimedLsn(whole, 0), new TreeMap<>())));
    Session copying = reachable.best().primary().session().withNetworkTimeout(Duration.ZERO);
    new RescuedRows(copying)
        .copy(
            site.orElseThrow().closed().awaitedOids().stream()
                .map(Long::intValue)
                .collect(Collectors.toSet()),
            listener::say);
    copying.withNetworkTimeout(SiteServer.NETWORK_TIMEOUT);
    InjectionPoints.reach("rows-rescued");
    passesClosures = true;
    passingSite = site.orElseThrow().name();
    PauseClient.resumeForPromotion(config, passingSite);
    return awaitGate();
  }

  /** A copy that has more tables whole is worth waiting for, as long as it makes progress. */
  private void awaitCopiesWithMoreTables(Lsn gate) throws SQLException, InterruptedException {
    List<?> last = List.of();
    for (long movedNanos = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      List<SiteServer.CopyContents> behind =
          reachable.behindWithMoreTables(reachable.best(gate), gate);
      if (behind.isEmpty()) {
        return;
      } else if (!behind.equals(last)) {
        last = behind;
        movedNanos = System.nanoTime();
      } else if (System.nanoTime() - movedNanos > STALL_TIMEOUT.toNanos()) {
        return;
      }
    }
  }

  private static Lsn gate(Status status) {
    return Lsn.parse(status.gateLsn());
  }

  /** How far this site may apply. That is short of the gate while it waits for closed tables. */
  private Lsn siteGate(Status status) {
    return promotedSite(status).map(site -> Lsn.parse(site.gateLsn())).orElse(gate(status));
  }

  /**
   * The site that is being promoted. The status's top-level fields describe only the first site.
   */
  private Optional<Status.Site> promotedSite(Status status) {
    List<DatabaseUri> ours = reachable.servers().stream().map(SiteServer::uri).toList();
    return config.copies().stream()
        .filter(copy -> ours.contains(copy.uri()))
        .findAny()
        .flatMap(copy -> status.site(copy.site()));
  }

  /**
   * A status is not an atomic snapshot: it may name a capture node and still lack its watermarks.
   */
  static boolean knowsTheGate(Status status) {
    return status.capture() != null
        && !status.capture().isEmpty()
        && !gate(status).equals(Lsn.ZERO);
  }

  /** A gate knows nothing until capture has told it where the queues end. */
  private Status awaitGate() throws InterruptedException {
    for (StartWatch start = new StartWatch(System.nanoTime()); ; Thread.sleep(POLL_MILLIS)) {
      Optional<Status> status = StatusClient.ask(config);
      if (!endPause(status) && status.filter(ReplicationDrain::knowsTheGate).isPresent()) {
        return status.get();
      } else if (start.hasStalled(status, System.nanoTime())) {
        throw new ProblemException("cannot learn where the queues end", reason(), WITHOUT_QUEUES);
      }
    }
  }

  /** Nodes that are starting make progress whenever they wait for something new. */
  static final class StartWatch {
    private static final int MAX_STEPS = 10;

    private final Set<String> steps = new HashSet<>();
    private long movedNanos;

    StartWatch(long nowNanos) {
      movedNanos = nowNanos;
    }

    boolean hasStalled(Optional<Status> status, long nowNanos) {
      if (status.isPresent() && steps.size() < MAX_STEPS && steps.add(step(status.get()))) {
        movedNanos = nowNanos;
      }
      return nowNanos - movedNanos > STALL_TIMEOUT.toNanos();
    }

    /** What the status waits for, without its numbers, which may only count the time. */
    private static String step(Status status) {
      return status.waitingFor() == null ? "" : status.waitingFor().reason().replaceAll("\\d", "");
    }
  }

  /**
   * Waits for the target and also for the tables that are being resynced, without a time limit.
   * Fails if a table will not open by itself, once Tidemark has had time to retry it. Returns the
   * LSN that has been reached.
   */
  private Lsn awaitWithResyncs(Lsn target) throws SQLException, InterruptedException {
    to(target);
    long sinceNanos = System.nanoTime();
    for (long reportedNanos = sinceNanos - REPORT_NANOS; ; Thread.sleep(POLL_MILLIS)) {
      ReachableServers.Best best = reachable.best(target);
      Map<String, ClosureReason> closed = new TreeMap<>();
      for (SiteServer shard : best.shards()) {
        closed.putAll(shard.closed(best.resolved().lsn()));
      }
      long now = System.nanoTime();
      if (closed.isEmpty()) {
        return best.resolved().lsn();
      } else if (now - reportedNanos >= REPORT_NANOS) {
        reportedNanos = now;
        if (now - sinceNanos >= REPORT_NANOS) {
          refuseIfStuck(closed);
        }
        listener.say(
            "  waiting for %s to be resynced; see \"tidemark status\"".formatted(closed.keySet()));
      }
    }
  }

  static void refuseIfStuck(Map<String, ClosureReason> closed) {
    List<Problem> problems = new ArrayList<>();
    closed.forEach(
        (table, closure) -> {
          if (closure.cause().needsOperator() && closure.token() == Catalog.STALE) {
            problems.add(
                new Problem(
                    "table %s is closed, and a promotion would lose it".formatted(table),
                    closure.reason(),
                    closure.cause().fix() + " Then promote again."));
          }
        });
    if (!problems.isEmpty()) {
      throw new ProblemException(problems);
    }
  }

  private void to(Lsn target) throws SQLException, InterruptedException {
    to(target, Optional.empty(), status -> false);
  }

  /**
   * Returns false if it has given up for a status that is {@code hopeless}. With {@code start},
   * nodes that are still starting count as making progress too.
   */
  private boolean to(Lsn target, Optional<StartWatch> start, Predicate<Status> hopeless)
      throws SQLException, InterruptedException {
    List<?> last = List.of();
    Optional<Status> status = Optional.empty();
    long movedNanos = System.nanoTime();
    for (long reportedNanos = movedNanos; ; Thread.sleep(POLL_MILLIS)) {
      ReachableServers.Best best = reachable.best(target);
      Lsn resolved = best.resolved().lsn();
      long now = System.nanoTime();
      boolean isStarting = start.isPresent() && !start.get().hasStalled(status, now);
      if (resolved.covers(target)) {
        return true;
      } else if (status.filter(hopeless).isPresent()) {
        return false;
      } else if (!last.equals(List.of(resolved, best.work()))) {
        last = List.of(resolved, best.work());
        movedNanos = now;
      } else if (!isStarting && now - movedNanos > STALL_TIMEOUT.toNanos()) {
        throw new ProblemException(
            "the replica is stalled at %s, and has not reached %s".formatted(resolved, target),
            reason(),
            WITHOUT_QUEUES);
      }
      if (now - reportedNanos > REPORT_NANOS) {
        reportedNanos = now;
        status = StatusClient.ask(config);
        endPause(status);
        listener.say("  at %s of %s. %s".formatted(resolved, target, reason()));
      }
    }
  }

  /**
   * As in PostgreSQL, a promotion ends a pause. It also lets a site apply past a closed table, to
   * learn what is missing there. Returns whether either held the site.
   */
  private boolean endPause(Optional<Status> status) throws InterruptedException {
    if (status
        .filter(
            known ->
                known.state() == Status.State.PAUSED
                    || (passesClosures
                        && knowsTheGate(known)
                        && !siteGate(known).covers(gate(known))))
        .isEmpty()) {
      return false;
    }
    PauseClient.resumeForPromotion(config, passingSite)
        .ifPresent(lsn -> listener.say("ending the pause at " + lsn));
    return true;
  }

  private String reason() throws InterruptedException {
    return StatusClient.ask(config)
        .map(status -> explainWait(status, promotedSite(status)))
        .orElse("No gate answers.");
  }

  /**
   * What the site is waiting for, as a sentence with any detail and hint below it; empty if
   * nothing.
   */
  static String explainWait(Status status, Optional<Status.Site> site) {
    Status.Wait wait = site.isPresent() ? site.get().waitingFor() : status.waitingFor();
    if (wait == null) {
      return "";
    }
    return Stream.concat(Stream.of(StatusSummary.reason(wait)), wait.reason().lines().skip(1))
        .collect(Collectors.joining("\n"));
  }

  private double seconds() {
    return (System.nanoTime() - startedNanos) / 1e9;
  }
}
