package tidemark.node.role.gate.term;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import tidemark.core.controller.Action;
import tidemark.core.controller.Event;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.ElectionId;

/**
 * Gives the controller the time, and carries out its actions that rest on the term's leadership.
 * Each has its own thread, since ZooKeeper may not answer.
 */
public final class LeadershipRequests {
  private static final Duration CONFIRM_TIMEOUT = Duration.ofSeconds(1);

  @FunctionalInterface
  private interface Handler<T> {
    Event answer(T action) throws Exception;
  }

  private final LeaderTerm term;

  public LeadershipRequests(LeaderTerm term) {
    this.term = term;
  }

  public void start(Scope scope) {
    scope.spawn("controller ticks", this::keepTicking);
    serve(
        scope,
        "assigning channels",
        Action.IssueAssignmentEpoch.class,
        unused -> new Event.AssignmentEpochIssued(term.leadership().nextEpoch()));
    serve(scope, "confirming the gate's leadership", Action.ConfirmLeadership.class, this::confirm);
    serve(
        scope, "reading capture's epochs", Action.ReadCaptureEpochs.class, this::readCaptureEpochs);
  }

  private void keepTicking() throws InterruptedException {
    for (; ; Thread.sleep(Event.Tick.INTERVAL.toMillis())) {
      term.controller().post(new Event.Tick(term.leadership().assuredNanos()));
    }
  }

  private Event confirm(Action.ConfirmLeadership action) throws InterruptedException, IOException {
    if (!term.leadership().awaitProof(CONFIRM_TIMEOUT)) {
      throw new IOException("neither ZooKeeper nor all spare gates answer");
    }
    return new Event.LeadershipConfirmed(action.request());
  }

  private Event readCaptureEpochs(Action.ReadCaptureEpochs action) throws Exception {
    List<ElectionId> captures =
        IntStream.range(0, term.setup().captures())
            .mapToObj(partition -> new ElectionId(NodeConfig.Role.CAPTURE, partition))
            .toList();
    return new Event.CaptureEpochsRead(action.request(), term.leadership().latestEpochs(captures));
  }

  private <T extends Action> void serve(
      Scope scope, String subject, Class<T> type, Handler<T> handler) {
    Retry retry = new Retry(subject);
    scope.spawn(
        subject,
        () -> {
          while (true) {
            T action = term.controller().take(type, "");
            retry.run(unused -> term.controller().post(handler.answer(action)));
          }
        });
  }
}
