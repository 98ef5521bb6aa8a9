package tidemark.node.command.promote;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.SourcePositionCheck;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.sequence.SequenceReading;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceAccess;
import tidemark.node.status.PauseClient;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;
import tidemark.node.status.StatusSummary;

/** Waits for a replicator that is running to bring the site as far as it can go. */
final class ReplicationDrain {
  private static final long POLL_MILLIS = 50;
  private static final long SETTLE_MILLIS = 500;
  private static final Duration WATCH = Duration.ofSeconds(1);
  private static final Duration WATCH_FOR_RECONNECTS = Duration.ofSeconds(5);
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

  ReplicationDrain(Config config, ReachableServers reachable, ProgressListener listener) {
    this.config = config;
    this.reachable = reachable;
    this.listener = listener;
  }

  /** Stops the source's writers, and applies all that they committed. */
  PromotionInputs everything(Scope scope, OldSource source, String site)
      throws IOException, SQLException, InterruptedException {
    Setup setup =
        Setup.on(new Installation(reachable.best().shards().get(0).session())).orElseThrow();
    Source.Slot slot = setup.slot();
    Source.of(config).released(scope, slot);
    source.adoptEarlierStop(setup.id(), site);
    checkNotBehind(source);
    source.checkCanStop();
    listener.say("catching up with the source, which is still taking writes");
    Lsn first = source.endOfWal();
    to(first, Optional.of(new StartWatch(System.nanoTime())));
    awaitWithResyncs(first);
    // Again, since a gate may not have known at first where the queues end.
    checkNotBehind(source);
    source.checkIsRead(slot);
    new PreFenceChecks(reachable.best()).beforeStopping((DatabaseUri) config.source());
    listener.say("making the source read-only, and ending its sessions");
    Duration watch = source.stopWrites(setup.id(), site) ? WATCH_FOR_RECONNECTS : WATCH;
    for (int round = 1; ; round++) {
      Lsn end = awaitWithResyncs(source.endOfWal());
      String definitions = source.definitions();
      SequenceReading sequences = source.sequences();
      String stop = SourceAccess.version(source.session());
      Optional<Lsn> last = proveStopped(source, end, sequences, watch);
      if (last.isPresent()) {
        return new PromotionInputs(
            last.get(), definitions, sequences, stop, List.of(source.describeStop()), seconds());
      } else if (round == MAX_ROUNDS || !source.hasLoginTrigger()) {
        throw source.stillWrites();
      }
      listener.say("a login trigger may have written for Tidemark; watching the source again");
    }
  }

  private void checkNotBehind(OldSource source) throws SQLException, InterruptedException {
    SourcePositionCheck.endOfWal(config, source.session(), reachable.best().resolved().lsn());
  }

  /**
   * Nothing keeps a superuser from sequences, or from removing a guard. So this watches the source
   * for a moment, and returns how far it has looked, or nothing if any commit above {@code end} has
   * changed a table. What capture does not carry shows in the sequences and the statistics.
   */
  private Optional<Lsn> proveStopped(
      OldSource source, Lsn end, SequenceReading sequences, Duration watch)
      throws SQLException, InterruptedException {
    long rowsWritten = source.rowsWritten();
    Thread.sleep(watch.toMillis());
    source.checkStillStopped();
    if (source.rowsWritten() > rowsWritten
        || !source.sequences().values().equals(sequences.values())) {
      return Optional.empty();
    }
    Lsn last = source.endOfWal();
    awaitWithResyncs(last);
    for (SiteServer shard : reachable.best(last).shards()) {
      if (!end.covers(shard.lastCommit())) {
        return Optional.empty();
      }
    }
    return Optional.of(last);
  }

  /** Applies every transaction that the queues hold completely. */
  PromotionInputs toGate() throws SQLException, InterruptedException {
    Status status = awaitGate();
    Lsn gate = Lsn.ZERO;
    // Frames that were in flight may still advance the gate.
    for (int round = 0; round < MAX_ROUNDS && !gate.covers(siteGate(status)); round++) {
      gate = siteGate(status);
      listener.say("applying up to the gate, " + gate);
      to(gate);
      Thread.sleep(SETTLE_MILLIS);
      status = awaitGate();
    }
    awaitCopiesWithMoreTables(gate);
    List<String> notes = new ArrayList<>();
    Lsn highest =
        status.channels().stream().map(c -> Lsn.parse(c.watermarkLsn())).reduce(gate, Lsn::max);
    if (!siteGate(status).covers(gate(status))) {
      notes.add(
          "The site waits for closed tables, so it ends at the last LSN at which no table was closed. What the queues hold up to %s is left out."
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

    /** Without its numbers, which may only count the time. */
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

  private static void refuseIfStuck(Map<String, ClosureReason> closed) {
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
    to(target, Optional.empty());
  }

  /** With {@code start}, nodes that are still starting count as making progress too. */
  private void to(Lsn target, Optional<StartWatch> start)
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
        return;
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

  /** As in PostgreSQL, a promotion ends a pause. Returns whether there was one. */
  private boolean endPause(Optional<Status> status) throws InterruptedException {
    if (status.filter(known -> known.state() == Status.State.PAUSED).isEmpty()) {
      return false;
    }
    PauseClient.resumeForPromotion(config)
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
