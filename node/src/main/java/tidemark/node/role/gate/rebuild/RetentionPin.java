package tidemark.node.role.gate.rebuild;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.controller.Controller;
import tidemark.core.controller.RebuildAction;
import tidemark.core.controller.RebuildEvent;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.config.Copy;
import tidemark.node.bootstrap.setup.VerifiedSourceRecord;
import tidemark.node.io.queue.QueueReader;
import tidemark.node.role.gate.term.ControllerDriver;
import tidemark.node.role.gate.term.LeaderTerm;

/**
 * Finds where copies that are filled from the source will take up the queues, and tells the
 * controller, which keeps the frames from there on.
 */
final class RetentionPin implements CopyRebuild.Queues {
  private static final long POLL_MILLIS = 100;

  private final LeaderTerm term;
  private final ControllerDriver controller;
  private final List<Copy> copies;

  /** The first copy's, by which the controller knows the rebuild. */
  private final String name;

  private final Map<Integer, QueueOffset> offsets = new HashMap<>();

  RetentionPin(LeaderTerm term, List<Copy> copies) {
    this.term = term;
    this.copies = copies;
    controller = term.controller();
    name = copies.get(0).name();
  }

  @Override
  public CopyRebuild.Start hold() throws Exception {
    TimedLsn gate = moveToTheEnds();
    return new CopyRebuild.Start(
        gate, Map.copyOf(offsets), VerifiedSourceRecord.read(term.zooKeeper()));
  }

  @Override
  public boolean areFull() {
    return controller.ask(Controller::areQueuesFull);
  }

  @Override
  public void skipTo(Lsn lsn) throws Exception {
    while (!hasCaptureReached(lsn)) {
      moveToTheEnds();
      Thread.sleep(POLL_MILLIS);
    }
  }

  @Override
  public void keepTo(Lsn lsn) throws Exception {
    while (!hasCaptureReached(lsn)) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Returns the gate, as it was before. */
  private TimedLsn moveToTheEnds() throws Exception {
    TimedLsn gate = controller.ask(Controller::gate);
    QueueOffset empty = QueueOffset.start(new TimedLsn(term.setup().start(), 0));
    for (Copy copy : copies) {
      for (int channel : copy.shard().channels(term.setup().channels())) {
        QueueEnd end = controller.ask(state -> state.queueEnd(channel));
        QueueOffset offset = offsets.getOrDefault(channel, empty);
        if (offset.frames() < end.tail().frames()) {
          offset = new QueueReader(term.ledgers(), channel).lastFrameBoundary(end).orElse(empty);
        }
        offsets.put(channel, offset);
      }
    }
    controller.post(new RebuildEvent.StartChosen(name, gate, Map.copyOf(offsets)));
    return gate;
  }

  private boolean hasCaptureReached(Lsn lsn) throws IOException, InterruptedException {
    controller.post(new RebuildEvent.AwaitsCapture(name, lsn));
    return switch (((RebuildAction.CaptureState) controller.take(RebuildAction.class, name))
        .outcome()) {
      case REACHED -> true;
      case ADVANCING -> false;
      case STALLED ->
          throw new IOException("capture has yet to read the source's WAL up to " + lsn);
    };
  }
}
