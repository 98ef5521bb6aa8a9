package tidemark.core.simulation;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.capture.Capture;
import tidemark.core.replan.CopyStanding;
import tidemark.core.replan.Replan;
import tidemark.core.routing.RoutingPlan;

/**
 * One {@code tidemark replan} within a capture attempt, as {@code ReplanRequests} carries it out.
 */
final class Replanning extends Node {
  private final CaptureAttempt attempt;
  private final Capture capture;
  private final RoutingPlan next;
  private final Replan replan;

  Replanning(CaptureAttempt attempt, Capture capture) {
    super(attempt);
    this.attempt = attempt;
    this.capture = capture;
    next = Scenario.drawSuccessor(world, cluster.plan());
    Map<String, Integer> shards = new TreeMap<>();
    cluster.sites().forEach(site -> shards.put(site.name, site.shards()));
    replan = new Replan(next, shards, Duration.ofMillis(world.oneOf(20, 300, 3000)));
  }

  /** What the copies have answered may be out of date when it is acted on. */
  void poll() {
    if (!cluster.copies().stream()
        .allMatch(copy -> copy.answers(cluster.network(), host) && copy.isAttached())) {
      cancel();
      return;
    }
    List<CopyStanding> standings = cluster.copies().stream().map(CopyServer::standing).toList();
    after(world.oneOf(1, 5, 30), () -> review(standings));
  }

  private void review(List<CopyStanding> standings) {
    if (cluster.sabotage() == Sabotage.ROUTING_BARRIER_ALONE) {
      rerouteAtABarrier(standings);
      return;
    }
    Optional<Replan.Outcome> outcome = replan.review(capture, standings, nanos());
    attempt.wake();
    if (outcome.isEmpty()) {
      poll();
    } else if (outcome.get() instanceof Replan.Ready ready) {
      new Connection(this, cluster.zooKeeper(), ZooKeeper.TIMEOUT_MILLIS, attempt::fail)
          .execute(
              () -> {
                Server.require(attempt.isLatest(), "no longer the leader");
                cluster.replan(next, ready);
              },
              () -> {});
    } else {
      cancel();
    }
  }

  private void cancel() {
    world.reachIf(capture.hasEnded(), Rare.REPLAN_CANCELLED);
    if (capture.goOn()) {
      kill();
      attempt.wake();
    } else {
      world.reach(Rare.WITHDRAWN_TRANSACTION_READ_AGAIN);
      attempt.fail();
    }
  }

  /** Capture stops reading until all has been applied. Its router shares the lists that change. */
  private void rerouteAtABarrier(List<CopyStanding> standings) {
    if (!standings.stream().allMatch(copy -> copy.isExactlyAt(capture.read().lsn()))
        || !capture.canEnd()) {
      poll();
      return;
    }
    RoutingPlan plan = cluster.plan();
    plan.slices()
        .values()
        .forEach(
            slices -> slices.replaceAll(channel -> (channel + plan.shards()) % plan.channels()));
    cluster.history().forgetChannels();
    cancel();
  }
}
