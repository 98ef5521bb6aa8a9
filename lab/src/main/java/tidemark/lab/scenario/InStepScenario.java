package tidemark.lab.scenario;

import java.util.List;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.ReplicaLock;

/** With a skew set, no channel applies further than that ahead of the slowest. */
final class InStepScenario {
  private static final long SECOND_MICROS = 1_000_000;

  /** A skew of one byte lets one transaction through for each round of commits. */
  private static final double SINGLE_FILE_RATE = 20;

  private InStepScenario() {}

  static List<Variant> variants() {
    return List.of(
        new Variant(
            "time",
            needs -> BatchScenario.nightly(needs).set("apply.skew", "1s"),
            run -> keepInStep(run, SkewGauge.Measure.TIME, SECOND_MICROS)),
        new Variant(
            "log",
            needs -> BatchScenario.nightly(needs).set("apply.skew", logSkew(needs.scale) + "B"),
            run -> keepInStep(run, SkewGauge.Measure.LOG, logSkew(run.scale()))),
        new Variant(
            "one-byte",
            needs -> BatchScenario.nightly(needs).rate(SINGLE_FILE_RATE).set("apply.skew", "1B"),
            run -> keepInStep(run, SkewGauge.Measure.LOG, 1)),
        new Variant(
            "catch-up",
            needs ->
                needs.shape(
                    needs.scale.pick(
                        ClusterShape.FULL,
                        ClusterShape.parse("coordination+queue+capture+apply,gate"))),
            InStepScenario::catchUp));
  }

  /** Far less than the batch puts between two commits. */
  private static long logSkew(Scale scale) {
    return scale.pick(16 << 20, 128 << 10);
  }

  private static void keepInStep(ScenarioRun run, SkewGauge.Measure measure, long skew) {
    try (SkewGauge gauge = new SkewGauge(run.servers().replica(), measure)) {
      run.await("the batch's end", () -> !run.source().isBatchPending(0));
      double committed = run.event("the batch commits");
      run.awaitLsn(run.awaitBatchEnd(0));
      run.sheet().figure("batch: lag is under 1 s again after", run.recover(committed), "s");
      stallAndRestart(run, measure, skew);
      FaultTarget replica = run.servers().replicaAsVictim();
      replica.kill().run();
      double killed = run.event("kill -9 of the replica");
      replica.start().run();
      double back = run.event("the replica has replayed its own WAL, and takes connections");
      run.sheet().figure("replica: PostgreSQL's own recovery took", back - killed, "s");
      run.sheet().figure("replica: lag is under 1 s again after", run.recover(killed), "s");
      run.sheet()
          .promise(
              "P4, applied positions stay within the skew",
              gauge.widest() <= skew && gauge.readings() > 0,
              "at most %d of %d %s in %d readings"
                  .formatted(gauge.widest(), skew, measure.unit(), gauge.readings()));
    }
  }

  /**
   * Workers and gate restart while the others wait at the apply limit, with much more in the
   * queues.
   */
  private static void stallAndRestart(ScenarioRun run, SkewGauge.Measure measure, long skew) {
    LocalCluster cluster = run.servers().cluster();
    long account = run.source().hottestAccount();
    try (ReplicaLock lock = ReplicaLock.onRow(run.servers().replica(), "accounts", account);
        SkewGauge gauge = new SkewGauge(run.servers().replica(), measure)) {
      double began = run.event("a session on the replica locks account " + account);
      run.await("a worker to wait for the lock", lock::blocksAWorker);
      Lsn bound = run.source().end();
      if (!run.servers().commitsChannelsTogether()) {
        run.await("the other channels to run ahead", () -> 2 * gauge.widest() >= skew);
        run.sheet().shown("the stall used the skew", gauge.widest() + " " + measure.unit());
      }
      run.hold(began, run.scale().stall().dividedBy(2));
      List<FaultTarget> victims =
          Stream.concat(cluster.nodesWith("gate").stream(), cluster.nodesWith("apply").stream())
              .distinct()
              .map(FaultTarget::of)
              .toList();
      victims.forEach(target -> target.kill().run());
      run.event("kill -9 of " + victims.stream().map(FaultTarget::name).toList());
      victims.forEach(target -> target.start().run());
      run.awaitStatus(
          "the new workers to meet the lock",
          status -> String.valueOf(status.waitingFor()).contains("pid " + lock.pid()));
      run.hold(began, run.scale().stall());
      run.expectWaiting("stall", bound);
      if (run.servers().commitsChannelsTogether()) {
        run.sheet()
            .promise("no channel runs ahead", gauge.widest() == 0 && gauge.readings() > 0, "");
      }
    }
    double released = run.event("the lock is released");
    run.sheet().figure("stall: lag is under 1 s again after", run.recover(released), "s");
  }

  private static void catchUp(ScenarioRun run) {
    double free = drain(run, "with no skew", () -> {});
    run.servers().cluster().set("apply.skew", "1s");
    try (SkewGauge gauge = new SkewGauge(run.servers().replica(), SkewGauge.Measure.TIME)) {
      // The load resumes only once the gate that knows no skew is down.
      double inStep = drain(run, "with a skew of 1 s", run.source()::startLoad);
      run.sheet()
          .promise(
              "P4, applied positions stay within the skew",
              gauge.widest() <= SECOND_MICROS && gauge.readings() > 0,
              "at most %d microseconds".formatted(gauge.widest()));
      run.sheet().atLeast("share of the free speed", inStep / free, 0.5, "");
    }
  }

  /**
   * Returns rows a second. The backlog builds up in real time, since one that is made at once spans
   * no source time; and behind a stopped gate, which leaves the workers warm and reads the skew.
   */
  private static double drain(ScenarioRun run, String how, Runnable alsoOnceDown) {
    LoadedSource source = run.source().loaded();
    FaultTarget gate = FaultTarget.of(run.servers().cluster().nodesWith("gate").get(0));
    gate.kill().run();

    alsoOnceDown.run();
    long rows = source.counts().rows();
    run.hold(run.event("the gate is down, and a backlog builds up"), run.scale().stall());
    Lsn end = source.stopLoad();
    rows = source.counts().rows() - rows;
    Lsn before = run.consistent();
    run.sheet().proof("there is a backlog to drain " + how, !before.covers(end), rows + " rows");
    gate.start().run();
    run.status();
    double began = run.event("the gate is back, " + how);
    run.awaitLsn(end);
    double speed = (double) rows / (run.now() - began);
    run.sheet().figure("catch-up " + how, speed, "rows/s");
    return speed;
  }
}
