package tidemark.node.role.capture;

import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import tidemark.core.log.Frame;
import tidemark.node.base.task.Signal;

/**
 * Hands acknowledgements from BookKeeper's threads to the capture loop, without ever blocking them.
 */
final class QueueAcknowledgements {
  private final ConcurrentLinkedQueue<Frame> acknowledged = new ConcurrentLinkedQueue<>();
  private final Signal signal = new Signal();

  void add(Frame frame) {
    acknowledged.add(frame);
    signal.raise();
  }

  /** Returns whether there were any acknowledgements. */
  boolean drain(Consumer<Frame> taker) {
    boolean any = false;
    for (Frame frame = acknowledged.poll(); frame != null; frame = acknowledged.poll()) {
      taker.accept(frame);
      any = true;
    }
    return any;
  }

  Signal signal() {
    return signal;
  }
}
