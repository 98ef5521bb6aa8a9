package tidemark.lab.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.SmallDisk;
import tidemark.lab.rig.Wait;
import tidemark.node.base.config.Quantity;
import tidemark.node.status.Status;

/** The queues can take no more, so capture has to stop reading (P5). */
final class ThrottleScenario {
  /** Longer than the source's wal_sender_timeout, which is ten seconds. */
  private static final Duration STANDSTILL = Duration.ofSeconds(12);

  /** Capture looks at the cap between two messages, and may have this much in hand by then. */
  private static final long OVERSHOOT_BYTES = 2 << 20;

  private ThrottleScenario() {}

  static List<Variant> variants() {
    return List.of(
        new Variant("cap", ThrottleScenario::capped, ThrottleScenario::cap),
        new Variant("disk", ThrottleScenario::onSmallDisk, ThrottleScenario::disk),
        new Variant(
            "large", needs -> BatchScenario.nightly(capped(needs)), ThrottleScenario::large),
        new Variant(
            "slot",
            Set.of(ScenarioSource.Kind.POSTGRES),
            ThrottleScenario::withSlotLimit,
            ThrottleScenario::slot));
  }

  private static long capBytes(Scale scale) {
    return scale.pick(32 << 20, 512 << 10);
  }

  private static long slotLimitBytes(Scale scale) {
    return scale.pick(4096L << 20, 256L << 20);
  }

  private static ScenarioRequirements capped(ScenarioRequirements needs) {
    return needs.set("queue.cap", capBytes(needs.scale) + "B");
  }

  /** A small load would take minutes to fill the memory that capture has for unanswered frames. */
  private static ScenarioRequirements onSmallDisk(ScenarioRequirements needs) {
    needs.smallDisk(needs.scale.pick(6L << 30, 1L << 30));
    return needs.scale.size() == Scale.Size.FULL ? needs : capped(needs);
  }

  private static ScenarioRequirements withSlotLimit(ScenarioRequirements needs) {
    return capped(needs)
        .setOnSource("max_slot_wal_keep_size", (slotLimitBytes(needs.scale) >> 20) + "MB");
  }

  private static void cap(ScenarioRun run) {
    try (ReplicaLock unused = ReplicaLock.onTable(run.servers().replica(), "accounts")) {
      standStill(run, run.event("a session on the replica locks all accounts"), () -> {});
      long queued = run.status().channels().stream().mapToLong(Status.Channel::queuedBytes).sum();
      run.sheet()
          .promise(
              "the queues keep to their cap",
              queued <= capBytes(run.scale()) + OVERSHOOT_BYTES,
              Quantity.showBytes(queued) + " of " + Quantity.showBytes(capBytes(run.scale())));
    }
    resume(run, run.event("the lock is released"));
  }

  private static void disk(ScenarioRun run) {
    SmallDisk disk = run.servers().disk();
    disk.fill();
    // The queue nodes free what they can, which the filler file then takes too.
    standStill(run, run.event("another file fills the queues' disk"), disk::fill);
    Status named =
        run.awaitStatus(
            "the status to name the disk",
            status -> String.valueOf(status.waitingFor()).contains("disk is full"));
    run.sheet().kept("the status names the disk", named.waitingFor().reason());
    disk.removeFiller();
    resume(run, run.event("the file is removed"));
  }

  /**
   * Waits until capture has been throttled, with its watermarks not moving, for the time {@code
   * STANDSTILL}.
   */
  private static void standStill(ScenarioRun run, double began, Runnable upkeep) {
    Status first = run.awaitStatus("capture to be throttled", status -> status.throttled() != null);
    double since = run.event("status: capture is throttled: " + first.throttled());
    run.sheet().figure("throttled after", since - began, "s");
    Lsn stoppedAt = highestWatermark(first);
    Lsn bound = run.source().end();
    while (run.now() - since < (double) STANDSTILL.toSeconds()) {
      upkeep.run();
      Lsn watermark = highestWatermark(run.status());
      if (!stoppedAt.covers(watermark)) {
        stoppedAt = watermark;
        bound = run.source().end();
        since = run.now();
      }
      if (run.now() - began > 10.0 * (double) STANDSTILL.toSeconds()) {
        throw new ProblemException("capture says that it is throttled, but reads on", "", "");
      }
      Wait.sleep(Duration.ofMillis(200));
    }
    Status last =
        run.awaitStatus("capture to stay throttled", status -> status.throttled() != null);
    run.sheet().kept("P5, capture stops and says so", last.throttled());
    run.expectWaiting("throttled", bound);
    Lsn released = run.source().released();
    run.sheet()
        .promise(
            "the source keeps what the queues lack",
            Lsn.parse(run.status().gateLsn()).covers(released),
            "released through " + released);
  }

  private static Lsn highestWatermark(Status status) {
    return status.channels().stream()
        .map(each -> Lsn.parse(each.watermarkLsn()))
        .reduce(Lsn.ZERO, Lsn::max);
  }

  private static void resume(ScenarioRun run, double since) {
    run.sheet().figure("lag is under 1 s again after", run.recover(since), "s");
    long connections = connections(run);
    run.sheet()
        .promise("capture resumes on the same connection", connections == 1, connections + " made");
  }

  /** How often capture has connected to the source's WAL. */
  static long connections(ScenarioRun run) {
    return run.servers().cluster().nodesWith("capture").stream()
        .flatMap(node -> node.log().lines())
        .filter(line -> line.contains("following the source's WAL"))
        .count();
  }

  private static void large(ScenarioRun run) {
    long cap = capBytes(run.scale());
    run.await("more than the cap to be staged", () -> run.servers().stagedBytes() > 2 * cap);
    run.event("more than twice the cap is staged");
    run.sheet().shown("the transaction is over twice the cap", Quantity.showBytes(cap));
    run.await("the batch's end", () -> !run.source().isBatchPending(0));
    double committed = run.event("the batch commits");
    run.awaitLsn(run.awaitBatchEnd(0));
    run.sheet().kept("it gets through", "");
    resume(run, committed);
  }

  private static void slot(ScenarioRun run) {
    Database source = run.source().database().orElseThrow();
    long limit = slotLimitBytes(run.scale());
    try (ReplicaLock unused = ReplicaLock.onTable(run.servers().replica(), "accounts")) {
      run.event("a session on the replica locks all accounts");
      Status early = run.awaitStatus("capture to be throttled", s -> s.throttled() != null);
      run.sheet().proof("no warning at first", early.warnings().isEmpty(), "");
      run.event("capture is throttled, and another database fills the source's WAL");
      Database other = new Database(source.port(), "postgres");
      while (heldBytes(source) <= limit / 2) {
        other.execute("SELECT pg_logical_emit_message(true, 'ballast', repeat('x', 8000000))");
      }
      double half = run.event("the slot holds half of what the source will keep");
      Status warned = run.awaitStatus("a warning", status -> !status.warnings().isEmpty());
      long held = heldBytes(source);
      run.sheet().figure("warned after", run.event("status: a warning") - half, "s");
      run.sheet()
          .promise(
              "the warning comes before the slot is dropped",
              held < limit && warned.warnings().get(0).contains("max_slot_wal_keep_size"),
              "at " + Quantity.showBytes(held) + " of " + Quantity.showBytes(limit));
    }
    resume(run, run.event("the lock is released"));
    source.execute("CHECKPOINT");
    run.awaitStatus("the warning to end", status -> status.warnings().isEmpty());
  }

  private static long heldBytes(Database source) {
    return Long.parseLong(
        source.value("SELECT pg_current_wal_lsn() - restart_lsn" + BankSource.SLOT));
  }
}
