package tidemark.node.gate;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.gate.Gate;
import tidemark.core.gate.Skew;
import tidemark.core.log.Moment;
import tidemark.core.log.Tail;
import tidemark.core.publish.Publisher;
import tidemark.node.cluster.Message;
import tidemark.node.cluster.Notes;
import tidemark.node.config.Config;
import tidemark.node.monitor.Status;
import tidemark.node.queue.QueueEnd;
import tidemark.node.replica.PublishSession;
import tidemark.node.setup.Setup;
import tidemark.node.task.Signal;

/** What the gate's leader knows. Its links and its publishing thread meet here. */
final class Hub {
  private final Setup setup;
  private final Skew skew;
  private final Gate gate;
  private final long[] segments;
  private final Placer placer;
  private final Diagnosis diagnosis;
  private final Signal publishDue = new Signal();
  private final long[] commits;
  private Signal captureNews = new Signal();
  private Publisher publisher;
  private PublishSession.Checkpoint checkpoint =
      new PublishSession.Checkpoint(Moment.ZERO, List.of(), List.of());
  private boolean cursorsMoved;
  private long attempt;

  Hub(Setup setup, Config.Apply apply) {
    this.setup = setup;
    skew = apply.skew();
    gate = new Gate(setup.channels());
    segments = new long[setup.channels()];
    commits = new long[setup.channels()];
    publisher = new Publisher(setup.channels());
    placer = new Placer(setup.channels(), apply.connections());
    diagnosis = new Diagnosis(setup, placer);
  }

  boolean feeds(long queues) {
    return setup.queues() == queues;
  }

  Placer placer() {
    return placer;
  }

  /** Returns the signal that says when capture should hear {@link #durable} again. */
  synchronized Signal captureJoined() {
    captureNews = new Signal();
    return captureNews;
  }

  /** A deposed capture's marks are as true as its successor's, only older. */
  synchronized void marks(Message.CaptureHello from, Message.Marks marks) throws IOException {
    expect(marks.ends().size() == setup.channels());
    boolean moved = false;
    for (int channel = 0; channel < setup.channels(); channel++) {
      Tail before = gate.tail(channel);
      gate.report(channel, marks.ends().get(channel).tail());
      segments[channel] = Math.max(segments[channel], marks.ends().get(channel).segment());
      moved |= !gate.tail(channel).equals(before);
    }
    if (from.attempt() >= attempt) {
      attempt = from.attempt();
      diagnosis.heardCapture(from.node(), marks);
    }
    if (moved) {
      placer.wakeAll();
    }
  }

  synchronized Message cleared(Message.Placement placement) {
    List<QueueEnd> ends = new ArrayList<>();
    for (int i = placement.first(); placement.holds(i); i++) {
      ends.add(new QueueEnd(gate.tail(i), segments[i]));
    }
    return new Message.Cleared(
        placement, gate.position(), skew.limit(publisher.consistent()), ends);
  }

  synchronized void reached(Message.Placement placement, Message.Reached reached)
      throws IOException {
    if (reached.epoch() != placement.epoch() || placement.channels() == 0) {
      return;
    }
    expect(reached.reaches().size() == placement.channels());
    for (int i = 0; i < placement.channels(); i++) {
      publisher.hint(placement.first() + i, reached.reaches().get(i));
    }
    cursorsMoved |= commits[placement.first()] != reached.commits();
    commits[placement.first()] = reached.commits();
    diagnosis.heardApply(placement, reached.troubles());
    if (publisher.isDue()) {
      publishDue.raise();
    }
  }

  Signal publishDue() {
    return publishDue;
  }

  /** The server may be another than before, or have lost commits, so nothing known of it counts. */
  synchronized void replicaConnected() {
    publisher = new Publisher(setup.channels());
    diagnosis.replicaTrouble("");
  }

  synchronized void replicaFailed(String reason) {
    diagnosis.replicaTrouble(reason);
  }

  synchronized boolean isPublishDue() {
    return publisher.isDue();
  }

  /** Whether a checkpoint is called for; one that has been asked for is not asked for again. */
  synchronized boolean takeCursorsMoved() {
    boolean moved = cursorsMoved;
    cursorsMoved = false;
    return moved;
  }

  synchronized void published(Moment consistent) {
    Moment before = skew.limit(publisher.consistent());
    publisher.published(consistent);
    diagnosis.published(consistent);
    if (!skew.limit(consistent).equals(before)) {
      placer.wakeAll();
    }
  }

  synchronized void checkpointed(PublishSession.Checkpoint latest) {
    published(latest.consistent());
    checkpoint = latest;
    captureNews.raise();
  }

  synchronized Message durable() {
    long bytes = checkpoint.bytes().stream().mapToLong(Long::longValue).sum();
    return new Message.Durable(publisher.consistent().lsn(), checkpoint.frames(), bytes);
  }

  /** Only the marks of capture's latest attempt are sure to cover all that was ever published. */
  synchronized boolean mayServe(long latestAttempt) {
    if (attempt > 0 && attempt >= latestAttempt) {
      publisher.mustReach(gate.position());
    }
    return publisher.mayServe();
  }

  synchronized Status status(Notes.Page notes) {
    return diagnosis.status(gate, publisher, checkpoint, notes);
  }

  private static void expect(boolean fits) throws IOException {
    if (!fits) {
      throw new IOException("a report does not fit the plan");
    }
  }
}
