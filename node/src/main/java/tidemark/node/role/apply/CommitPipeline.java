package tidemark.node.role.apply;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import tidemark.core.apply.Batch;
import tidemark.node.io.replica.ChannelPosition;

/**
 * The batches of a large part that connections are still writing after they have passed the channel
 * on.
 *
 * <p>Only the connection that currently has the channel uses this object. The others just report
 * how their batch (a {@code Leg}) ended. A failure propagates through the later batches to that
 * connection, which handles it as its own.
 */
final class CommitPipeline {
  /** A batch that may commit once {@code previous} has. */
  record InFlightBatch(
      Batch batch, ChannelPosition position, Future<?> previous, CompletableFuture<Void> ended) {}

  /** What a batch waits for when none is ahead of it. */
  static final Future<?> NOTHING = CompletableFuture.completedFuture(true);

  private final Deque<InFlightBatch> inFlight = new ArrayDeque<>(0);

  boolean isEmpty() {
    return inFlight.isEmpty();
  }

  InFlightBatch add(Batch batch, ChannelPosition position) {
    inFlight.add(new InFlightBatch(batch, position, last(), new CompletableFuture<>()));
    return inFlight.getLast();
  }

  /** Done when all batches have committed. */
  Future<?> last() {
    return inFlight.isEmpty() ? NOTHING : inFlight.getLast().ended();
  }

  Optional<ChannelPosition> lastPosition() {
    return Optional.ofNullable(inFlight.peekLast()).map(InFlightBatch::position);
  }

  /** Waits until every pipelined batch that shares a row with this one has committed. */
  void awaitRowsOf(Batch batch) throws ExecutionException, InterruptedException {
    for (InFlightBatch inFlight : inFlight) {
      if (inFlight.ended().isDone() || inFlight.batch().sharesRowsWith(batch)) {
        inFlight.ended().get();
      }
    }
  }

  /** Removes the batches that have committed, and returns the position that they reached. */
  Optional<ChannelPosition> takeCommitted() throws ExecutionException, InterruptedException {
    Optional<ChannelPosition> reached = Optional.empty();
    while (!inFlight.isEmpty() && inFlight.getFirst().ended().isDone()) {
      inFlight.getFirst().ended().get();
      reached = Optional.of(inFlight.removeFirst().position());
    }
    return reached;
  }
}
