package tidemark.node.gate;

import java.io.IOException;
import tidemark.core.routing.Share;
import tidemark.node.cluster.Link;
import tidemark.node.cluster.Message;
import tidemark.node.config.Member;
import tidemark.node.task.Scope;
import tidemark.node.task.Signal;

/** The gate's end of a link to a capture or to an apply node. */
public final class Exchange {
  private final Term term;
  private final Hub hub;
  private final Scope scope;
  private final Link link;

  public Exchange(Term term, Scope scope, Link link) {
    this.term = term;
    this.scope = scope;
    this.link = link;
    hub = term.hub();
  }

  /** Runs until the link fails. It returns at once if the other end works on other queues. */
  public void serve(Message hello) throws IOException {
    long queues = hub.setup().queues();
    link.send(new Message.Welcome(term.leadership().number(), queues));
    link.expectRegularly(
        hello instanceof Message.ApplyHello
            && term.config().membersWith(Member.Role.APPLY).size() > 1);
    // The other end may have left while it waited, and must not then oust the link that it has now.
    Message first = link.receive(Message.class);
    if (hello instanceof Message.CaptureHello capture
        && capture.queues() == queues
        && first instanceof Message.Marks marks) {
      withCapture(capture, marks);
    } else if (hello instanceof Message.ApplyHello apply && apply.queues() == queues) {
      withApplyNode(apply);
    }
  }

  /** Marks come in. How far the copies are goes out, so that capture can trim the queues. */
  private void withCapture(Message.CaptureHello capture, Message.Marks first) throws IOException {
    Share share = hub.intake().shareOf(capture);
    Signal changed = hub.captureJoined(share);
    scope.spawn(
        "durable",
        () ->
            link.keepSending(changed, hub.roundNanos() * share.count(), () -> hub.durable(share)));
    for (Message.Marks next = first; ; next = link.receive(Message.Marks.class)) {
      hub.marks(capture, next);
    }
  }

  /** Clearances go out, and reaches come back. */
  private void withApplyNode(Message.ApplyHello apply) throws IOException {
    Placer.Seat seat = scope.own(hub.placer().join(apply.node()));
    scope.spawn(
        "cleared",
        () -> link.keepSending(seat.changed(), hub.roundNanos(), () -> hub.clearances(seat)));
    while (true) {
      Message.Reaches reaches = link.receive(Message.Reaches.class);
      hub.reaches(seat.placements(), reaches);
    }
  }
}
