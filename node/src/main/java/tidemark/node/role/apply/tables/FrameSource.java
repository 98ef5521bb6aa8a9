package tidemark.node.role.apply.tables;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import tidemark.core.apply.FrameCache;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.node.base.task.Retry;
import tidemark.node.io.queue.QueueReader;

/**
 * One channel's frames: those that capture has pushed, or else those in its queue. It never waits
 * for a read, so a slow queue keeps no other channel from filling its buffer.
 */
public final class FrameSource {
  private static final long SLOW_NANOS = Duration.ofMillis(300).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(200).toNanos();

  private record Read(long from, long sinceNanos, CompletableFuture<List<Frame>> frames) {}

  private final int channel;
  private final QueueReader queue;
  private final FrameCache cache;
  private volatile Optional<Read> read = Optional.empty();
  private volatile Optional<String> failure = Optional.empty();
  private volatile long unreadBytes;

  public FrameSource(int channel, QueueReader queue, FrameCache cache) {
    this.channel = channel;
    this.queue = queue;
    this.cache = cache;
  }

  public int channel() {
    return channel;
  }

  public FrameCache cache() {
    return cache;
  }

  /** Whether the cache has room for all the frames that have yet to be taken. */
  public boolean isNearEnd() {
    return unreadBytes < cache.capacityBytes();
  }

  /**
   * The frames from that offset on that are at hand. If the queue has more, it begins to read about
   * {@code maxBytes} of them, and calls {@code arrived} when they have come.
   */
  List<Frame> take(QueueOffset from, QueueEnd end, long maxBytes, Runnable arrived) {
    List<Frame> frames = finishedRead(from.frames());
    if (frames.isEmpty()) {
      frames = cache.takeDurable(from.frames(), end);
    }
    QueueOffset next = frames.isEmpty() ? from : frames.get(frames.size() - 1).end();
    unreadBytes = end.tail().bytes() - next.bytes();
    if (!frames.isEmpty()) {
      failure = Optional.empty();
      read = Optional.empty();
    }
    if (read.isEmpty()
        && next.frames() < end.tail().frames()
        && (frames.isEmpty() || !isNearEnd())) {
      CompletableFuture<List<Frame>> answer = begin(next.frames(), end, maxBytes);
      read = Optional.of(new Read(next.frames(), System.nanoTime(), answer));
      answer.whenComplete((unused, error) -> arrived.run()).isDone();
    }
    return frames;
  }

  /** See {@link tidemark.core.tables.BatchPlanner.Pushes}. */
  List<Frame> pushedFrom(QueueOffset from) {
    return cache.plainFrom(from);
  }

  private CompletableFuture<List<Frame>> begin(long from, QueueEnd end, long maxBytes) {
    try {
      return queue.read(from, end, maxBytes);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return CompletableFuture.failedFuture(e);
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** A read that has failed stays until it is time for the next. */
  private List<Frame> finishedRead(long from) {
    Read last = read.orElse(null);
    if (last == null || !last.frames().isDone()) {
      return List.of();
    } else if (last.from() != from) {
      read = Optional.empty();
      return List.of();
    }
    try {
      return last.frames().join();
    } catch (CompletionException e) {
      failure = Optional.of(Retry.reason(e));
      read = System.nanoTime() - last.sinceNanos() < RETRY_NANOS ? read : Optional.empty();
      return List.of();
    }
  }

  /** Whether the last read has failed, and no frame has come since. */
  boolean hasFailed() {
    return failure.isPresent();
  }

  /** Why the channel gets no frames, if it does not. Any thread may ask. */
  Optional<ChannelProblem> problem() {
    return failure
        .or(
            () ->
                read.filter(
                        it ->
                            !it.frames().isDone()
                                && System.nanoTime() - it.sinceNanos() > SLOW_NANOS)
                    .map(it -> "reading the channel's queue is slow"))
        .map(reason -> new ChannelProblem(channel, ChannelProblem.Kind.OTHER, reason));
  }
}
