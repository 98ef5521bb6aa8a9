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
 * The batches of a large part that lanes are still writing after they have passed the channel on.
 *
 * <p>Only the lane that has the channel uses this. The others just say how their leg ended, and a
 * failure travels down the legs to that lane, which deals with it as with one of its own.
 */
final class CommitPipeline {
  /** A batch that may commit once {@code previous} has. */
  record Leg(
      Batch batch, ChannelPosition position, Future<?> previous, CompletableFuture<Void> ended) {}

  /** What a batch waits for when none is ahead of it. */
  static final Future<?> NOTHING = CompletableFuture.completedFuture(true);

  private final Deque<Leg> legs = new ArrayDeque<>(0);

  boolean isEmpty() {
    return legs.isEmpty();
  }

  Leg add(Batch batch, ChannelPosition position) {
    legs.add(new Leg(batch, position, last(), new CompletableFuture<>()));
    return legs.getLast();
  }

  /** Done when all legs have committed. */
  Future<?> last() {
    return legs.isEmpty() ? NOTHING : legs.getLast().ended();
  }

  Optional<ChannelPosition> lastPosition() {
    return Optional.ofNullable(legs.peekLast()).map(Leg::position);
  }

  /** Returns when no leg that touches one of the batch's rows is left uncommitted. */
  void awaitRowsOf(Batch batch) throws ExecutionException, InterruptedException {
    for (Leg leg : legs) {
      if (leg.ended().isDone() || leg.batch().sharesRowsWith(batch)) {
        leg.ended().get();
      }
    }
  }

  /** Forgets the legs that have committed, and returns how far they came. */
  Optional<ChannelPosition> takeCommitted() throws ExecutionException, InterruptedException {
    Optional<ChannelPosition> reached = Optional.empty();
    while (!legs.isEmpty() && legs.getFirst().ended().isDone()) {
      legs.getFirst().ended().get();
      reached = Optional.of(legs.removeFirst().position());
    }
    return reached;
  }
}
