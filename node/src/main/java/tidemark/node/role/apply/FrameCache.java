package tidemark.node.role.apply;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tidemark.core.log.Frame;

/**
 * Holds the frames that capture has pushed for one channel, until its worker takes them. Some may
 * be missing.
 */
final class FrameCache {
  private final long capacityBytes;
  private final Deque<Frame> frames = new ArrayDeque<>();
  private long bytes;

  /** Whether the worker's last frames were here, so that the next are worth a short wait. */
  private boolean served;

  /** A read from the queue that is under way, and the index of the first frame that it is for. */
  private record PendingRead(long from, CompletableFuture<List<Frame>> read) {}

  private Optional<PendingRead> pendingRead = Optional.empty();

  FrameCache(long capacityBytes) {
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
    settlePendingRead();
    notifyAll();
  }

  /**
   * Completes a read from the queue with the frame at {@code from}, if that is pushed first. A push
   * that is a little late is often still quicker: a queue that is seldom read has to be located and
   * connected to.
   */
  synchronized CompletableFuture<List<Frame>> startRead(
      long from, CompletableFuture<List<Frame>> read) {
    pendingRead = Optional.of(new PendingRead(from, read));
    var unused = read.whenComplete((frames, failure) -> endPendingRead());
    settlePendingRead();
    return read;
  }

  /**
   * The frames from index {@code from} up to {@code end} or the first gap. They come directly from
   * capture while their watermark comes from the gate, so they may arrive a moment later: hence the
   * deadline.
   */
  synchronized List<Frame> take(long from, long end, long deadlineNanos)
      throws InterruptedException {
    while (true) {
      dropBefore(from);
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

  private void settlePendingRead() {
    if (pendingRead.isPresent()) {
      dropBefore(pendingRead.get().from());
      if (!frames.isEmpty() && frames.getFirst().start().frames() == pendingRead.get().from()) {
        served |= pendingRead.get().read().complete(List.of(remove()));
      }
    }
  }

  /** Drops the reference to the read, so that its frames can be garbage-collected. */
  private synchronized void endPendingRead() {
    pendingRead = pendingRead.filter(open -> !open.read().isDone());
  }

  private void dropBefore(long index) {
    while (!frames.isEmpty() && frames.getFirst().start().frames() < index) {
      remove();
    }
  }

  private Frame remove() {
    bytes -= frames.getFirst().sizeBytes();
    return frames.removeFirst();
  }
}
