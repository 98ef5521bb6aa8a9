package tidemark.node.apply;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tidemark.core.log.Frame;

/** One channel's frames that capture has fed, until its worker takes them. Some may be missing. */
final class Tray {
  private final long capacityBytes;
  private final Deque<Frame> frames = new ArrayDeque<>();
  private long bytes;

  /** Whether the worker's last frames were here, so that the next are worth a short wait. */
  private boolean served;

  Tray(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long capacityBytes() {
    return capacityBytes;
  }

  synchronized void put(Frame frame) {
    if (bytes + frame.sizeBytes() <= capacityBytes) {
      frames.add(frame);
      bytes += frame.sizeBytes();
    }
    notifyAll();
  }

  /**
   * The frames from index {@code from} up to {@code end} or the first gap. They come by another way
   * than the news of them, so they may be a moment later: hence the deadline.
   */
  synchronized List<Frame> take(long from, long end, long deadlineNanos)
      throws InterruptedException {
    while (true) {
      while (!frames.isEmpty() && frames.getFirst().start().frames() < from) {
        remove();
      }
      long left = deadlineNanos - System.nanoTime();
      if (!frames.isEmpty() || !served || left <= 0) {
        break;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    List<Frame> taken = new ArrayList<>();
    for (long next = from;
        next < end && !frames.isEmpty() && frames.getFirst().start().frames() == next;
        next++) {
      taken.add(remove());
    }
    served = !taken.isEmpty();
    return taken;
  }

  synchronized void clear() {
    frames.clear();
    bytes = 0;
    served = false;
  }

  private Frame remove() {
    bytes -= frames.getFirst().sizeBytes();
    return frames.removeFirst();
  }
}
