package tidemark.node.role.capture;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.capture.Capture;
import tidemark.core.replan.CopyStanding;
import tidemark.core.replan.Replan;
import tidemark.core.routing.RoutingPlan;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.QueueSuccession;
import tidemark.node.bootstrap.setup.ReplannedCopy;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.StoredPause;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;
import tidemark.node.io.cluster.NodeLinkServer;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.Installation;

/**
 * Serves {@code tidemark replan} on the node whose capture attempt is running. A replan that
 * succeeds ends that attempt, so the command gets its answer when it asks the next.
 */
final class ReplanRequests {
  private static final Logger LOG = LoggerFactory.getLogger(ReplanRequests.class);
  private static final long POLL_MILLIS = 10;
  private static final Duration SHORTEST_TIMEOUT = Duration.ofSeconds(5);
  private static final String TRY_AGAIN = "See \"tidemark status\", and then try again.";

  /** {@code turn} lets one replan run at a time. */
  private record Attempt(
      Scope scope, Setup setup, CaptureLoop loop, Leadership leadership, Semaphore turn) {}

  private final Supplier<Config> config;
  private final ZooKeeperSession zooKeeper;
  private volatile Optional<Attempt> latest = Optional.empty();

  ReplanRequests(Supplier<Config> config, ZooKeeperSession zooKeeper, NodeLinkServer linkServer) {
    this.config = config;
    this.zooKeeper = zooKeeper;
    linkServer.route(
        Message.ReplanHello.class::isInstance, (scope, link, hello) -> serve(scope, link));
  }

  void serveDuring(Scope attempt, Setup setup, CaptureLoop loop, Leadership leadership) {
    latest = Optional.of(new Attempt(attempt, setup, loop, leadership, new Semaphore(1)));
    attempt.own(() -> latest = Optional.empty());
  }

  /** The work is done on a thread of the attempt, so that it cannot outlast that. */
  private void serve(Scope caller, NodeLink link) throws Exception {
    Optional<Attempt> running = latest;
    if (running.isEmpty()) {
      return;
    }
    Attempt attempt = running.get();
    link.send(new Message.Wait());
    link.expectWithin(Duration.ofSeconds(30));
    Message.ReplanRequest request = link.receive(Message.ReplanRequest.class);
    BlockingQueue<Message> answers = new LinkedBlockingQueue<>();
    attempt.scope().spawn("replan", () -> answers.add(answer(attempt, request, caller)));
    while (!attempt.scope().hasEnded()) {
      Message answer = answers.poll(NodeLink.REPEAT_NANOS, TimeUnit.NANOSECONDS);
      link.send(answer == null ? new Message.Wait() : answer);
      if (answer != null) {
        return;
      }
    }
  }

  private Message answer(Attempt attempt, Message.ReplanRequest request, Scope caller)
      throws Exception {
    Setup setup = attempt.setup();
    RoutingPlan plan = Json.read(request.plan(), RoutingPlan.class);
    List<Problem> refusal = List.of();
    if (setup.queues() == request.queues()) {
      refusal = replan(attempt, plan, Duration.ofMillis(request.maxPauseMillis()), caller);
    } else if (!setup.plan().equals(plan.from(setup.start()))) {
      refusal =
          List.of(
              new Problem("the queues have been replaced since the plan was made", "", TRY_AGAIN));
    }
    return new Message.ReplanAnswer(setup.queues(), setup.start(), refusal);
  }

  /** Returns only if the old plan stays, with the reasons. */
  private List<Problem> replan(Attempt attempt, RoutingPlan plan, Duration maxPause, Scope caller)
      throws Exception {
    attempt.turn().acquire();
    Replan.Outcome outcome = outcome(attempt, plan, maxPause, caller);
    if (outcome instanceof Replan.Ready ready) {
      LOG.info(
          "replanning at {}, from {} to {} channels",
          ready.at(),
          attempt.setup().channels(),
          plan.channels());
      new QueueSuccession(zooKeeper, attempt.leadership())
          .decideReplan(attempt.setup().after(ready, plan, attempt.loop().catalog()));
      throw new IOException("the queues are being replaced");
    }
    List<Problem> reasons = ((Replan.Cancelled) outcome).reasons();
    LOG.info("the plan stays as it is: {}", reasons.get(0).message());
    if (attempt.loop().withCapture(Capture::goOn)) {
      attempt.turn().release();
    } else {
      // Only once the answer has left. Otherwise the command would ask the next attempt again.
      caller.own(
          () ->
              attempt
                  .scope()
                  .fail(
                      new IOException(
                          "a replan was cancelled, so the open transactions are read again")));
    }
    return reasons;
  }

  private Replan.Outcome outcome(Attempt attempt, RoutingPlan plan, Duration maxPause, Scope caller)
      throws Exception {
    Config now = config.get();
    try (Scope scope = attempt.scope().own(new Scope())) {
      if (attempt.setup().captures() > 1) {
        throw new ProblemException(
            "several captures cannot end at one LSN",
            "",
            "Run a second Tidemark into an empty replica.");
      } else if (StoredPause.read(zooKeeper).isPresent()) {
        throw new ProblemException(
            "a pause is in force",
            "Every copy has to apply all that has been read.",
            "Run \"tidemark resume\" first.");
      }
      Duration timeout = Collections.max(List.of(maxPause, SHORTEST_TIMEOUT));
      Map<Copy, ReplannedCopy> sessions = new HashMap<>();
      Replan replan = new Replan(plan, now.shardsBySite(), maxPause);
      for (boolean hasEnded = false; !caller.hasEnded(); Thread.sleep(POLL_MILLIS)) {
        List<CopyStanding> standings = new ArrayList<>();
        for (Copy copy : now.copies()) {
          try {
            if (!sessions.containsKey(copy)) {
              Session session =
                  Database.replica(copy.uri()).open(scope, "replan").withNetworkTimeout(timeout);
              sessions.put(copy, new ReplannedCopy(copy, new Installation(session)));
            }
            standings.add(
                sessions
                    .get(copy)
                    .standingIn(attempt.setup().queues())
                    .orElseThrow(
                        () ->
                            unusable(copy, "The copy has yet to be built, or has been promoted.")));
          } catch (SQLException e) {
            throw unusable(copy, Database.firstLine(e));
          }
        }
        Optional<Replan.Outcome> outcome =
            attempt
                .loop()
                .withCapture(capture -> replan.review(capture, standings, System.nanoTime()));
        if (!hasEnded && attempt.loop().withCapture(Capture::hasEnded)) {
          hasEnded = true;
          LOG.info("a replan is waiting for every copy to reach {}", attempt.loop().read());
        }
        if (!config.get().sites().equals(now.sites())) {
          throw new ProblemException("the sites have changed meanwhile", "", TRY_AGAIN);
        } else if (outcome.isPresent()) {
          return outcome.get();
        }
      }
      throw new ProblemException("the command has ended", "", "");
    } catch (ProblemException e) {
      return new Replan.Cancelled(e.problems());
    } catch (KeeperException e) {
      return new Replan.Cancelled(
          List.of(new Problem("ZooKeeper does not answer", Retry.reason(e), TRY_AGAIN)));
    }
  }

  private static ProblemException unusable(Copy copy, String why) {
    return new ProblemException(
        "copy %s cannot take part in a replan".formatted(copy.name()),
        why,
        "Try again when \"tidemark status\" shows it current, or take it out of the configuration and run \"tidemark reload\", or \"tidemark retire\" for a whole site.");
  }
}
