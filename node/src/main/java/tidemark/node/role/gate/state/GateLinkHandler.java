package tidemark.node.role.gate.state;

import java.io.IOException;
import tidemark.core.routing.CapturePartition;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;

/** The gate's end of a link to a capture or to an apply node. */
public final class GateLinkHandler {
  private final LeaderTerm term;
  private final ControllerState controller;
  private final Scope scope;
  private final NodeLink link;

  public GateLinkHandler(LeaderTerm term, Scope scope, NodeLink link) {
    this.term = term;
    this.scope = scope;
    this.link = link;
    controller = term.controller();
  }

  /** Runs until the link fails. It returns at once if the other end works on other queues. */
  public void serve(Message hello) throws IOException {
    long queues = controller.setup().queues();
    link.send(new Message.Welcome(term.leadership().number(), queues));
    link.expectRegularly(
        hello instanceof Message.ApplyHello
            && term.config().membersWith(NodeConfig.Role.APPLY).size() > 1);
    // The other end may have left while it waited, and must not then oust the link that it has now.
    Message first = link.receive(Message.class);
    if (hello instanceof Message.CaptureHello capture
        && capture.queues() == queues
        && first instanceof Message.Watermarks marks) {
      withCapture(capture, marks);
    } else if (hello instanceof Message.ApplyHello apply && apply.queues() == queues) {
      withApplyNode(apply);
    }
  }

  /** Watermarks come in. The copies' progress goes out, so that capture can trim the queues. */
  private void withCapture(Message.CaptureHello capture, Message.Watermarks first)
      throws IOException {
    CapturePartition partition = controller.watermarks().shareOf(capture);
    Signal changed = controller.captureJoined(partition);
    scope.spawn(
        "durable",
        () ->
            link.keepSending(
                changed,
                controller.roundNanos() * partition.count(),
                () -> controller.durable(partition)));
    for (Message.Watermarks next = first; ; next = link.receive(Message.Watermarks.class)) {
      controller.marks(capture, next);
    }
  }

  /** Apply limits go out, and resolved LSNs come back. */
  private void withApplyNode(Message.ApplyHello apply) throws IOException {
    ChannelAssigner.Seat seat = scope.own(controller.assigner().join(apply.node()));
    scope.spawn(
        "cleared",
        () ->
            link.keepSending(
                seat.changed(), controller.roundNanos(), () -> controller.clearances(seat)));
    while (true) {
      Message.ApplyProgress reaches = link.receive(Message.ApplyProgress.class);
      controller.reaches(seat.placements(), reaches);
    }
  }
}
