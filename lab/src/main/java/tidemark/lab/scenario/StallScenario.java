package tidemark.lab.scenario;

import java.util.List;
import java.util.Random;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.rig.ReplicaLock;
import tidemark.node.status.Status;

/** One channel stands still, and the others' changes pile up behind the consistent LSN. */
final class StallScenario {
  /** Enough that some frame has missed a majority of the queue nodes, and not just the last. */
  private static final int LOST_APPENDS = 10;

  private StallScenario() {}

  static List<Variant> variants() {
    return List.of(
        new Variant("lock", needs -> needs, StallScenario::onLock),
        new Variant("queue", ScenarioRequirements::proxied, StallScenario::onQueue));
  }

  private static void onLock(ScenarioRun run) {
    long account = run.source().hottestAccount();
    long rows = rowsSoFar(run);
    try (ReplicaLock lock = ReplicaLock.onRow(run.servers().replica(), "accounts", account)) {
      double began = run.event("a session on the replica locks account " + account);
      run.await("a worker to wait for the lock", lock::blocksAWorker);
      Lsn bound = run.source().end();
      String cause = "lock held by pid " + lock.pid();
      int channel =
          run.servers().commitsChannelsTogether()
              ? namedChannelOfAccounts(run, cause)
              : onlyChannelBehind(run, bound);
      run.expectNamed("lock", began, channel, cause);
      runFault(run, "lock", began, channel, bound);
      reportBacklog(run, rows);
    }
    recover(run, run.event("the lock is released"));
  }

  /** Channels that share its connection are held up too, but only for a moment. */
  private static int onlyChannelBehind(ScenarioRun run, Lsn bound) {
    run.await("one channel alone to be behind", () -> behind(run, bound).size() == 1);
    return behind(run, bound).get(0);
  }

  /** All channels stand at one LSN, so only the status can tell which of them has met the lock. */
  private static int namedChannelOfAccounts(ScenarioRun run, String cause) {
    return run.awaitStatus(
            "the status to name a channel of accounts",
            status ->
                status.waitingFor() != null
                    && status.waitingFor().reason().contains(cause)
                    && status.waitingFor().tables().contains("public.accounts"))
        .waitingFor()
        .channel();
  }

  /** The channels that have not got past {@code bound}, by the replica's progress rows. */
  private static List<Integer> behind(ScenarioRun run, Lsn bound) {
    String sql =
        "SELECT channel FROM tidemark.progress WHERE resolved_lsn <= '%s'".formatted(bound);
    return run.servers().replica().rows(sql).stream().map(Integer::valueOf).toList();
  }

  private static void onQueue(ScenarioRun run) {
    QueueProxy proxy = run.servers().proxy();
    int channel = new Random(run.seed()).nextInt(run.scale().channels());
    long rows = rowsSoFar(run);
    proxy.cut(channel, QueueProxy.Cut.APPENDS_LOST);
    double began = run.event("the queue of channel " + channel + " takes no writes");
    run.await("appends to be lost", () -> proxy.withheldWithParts() > LOST_APPENDS);
    Lsn bound = run.source().end();
    run.expectNamed("queue", began, channel, "acknowledged no frame");
    runFault(run, "queue", began, channel, bound);
    reportBacklog(run, rows);
    proxy.heal();
    recover(run, run.event("the queue takes writes again"));
  }

  private static void runFault(
      ScenarioRun run, String fault, double began, int channel, Lsn bound) {
    CheckReport before = run.checks();

    run.hold(began, run.scale().stall());
    Lsn end = run.source().end();

    run.awaitStatus(
        "the other channels to read on to " + end,
        status ->
            status.channels().stream()
                .allMatch(
                    each ->
                        each.channel() == channel || Lsn.parse(each.watermarkLsn()).covers(end)));
    run.await("reads to be answered", () -> run.checks().readsChecked() > before.readsChecked());
    FindingSheet findings = run.sheet();
    run.expectWaiting(fault, bound);
    findings.kept("the other channels keep reading into their queues", "to " + end);
    findings.promise(
        "reads go on answering",
        run.checks().readsRefused() == before.readsRefused(),
        (run.checks().readsChecked() - before.readsChecked()) + " checked meanwhile");
    findings.figure("the stall lasted", run.now() - began, "s");
  }

  private static long rowsSoFar(ScenarioRun run) {
    return run.source().loaded().counts().rows();
  }

  private static void reportBacklog(ScenarioRun run, long rowsBefore) {
    FindingSheet findings = run.sheet();
    double rows = (double) (rowsSoFar(run) - rowsBefore);
    findings.atLeast("changes held back", rows, run.scale().pick(3_000_000, 1), "");
    long queued = run.status().channels().stream().mapToLong(Status.Channel::queuedBytes).sum();
    findings.figure("of them in the queues, and not yet in the replica", queued / 1e6, "MB");
  }

  private static void recover(ScenarioRun run, double released) {
    run.sheet().atMost("lag is under 1 s again after", run.recover(released), 15, "s");
  }
}
