package tidemark.node.role.apply.tables;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.LoggerFactory;

/**
 * Prepares and deposits a backlog's next job while the leader writes. The leader's thread uses it.
 *
 * <p>Jobs differ in size, and a large one takes longer to prepare than a small one to write. So if
 * the next job is {@linkplain PreparedJob#isLight light}, the one after it is prepared too. That
 * one is deposited only when its turn is next, since the server has room for two.
 */
final class Lookahead {
  private static final CompletableFuture<Optional<PreparedJob>> NONE =
      CompletableFuture.completedFuture(Optional.empty());

  private final Supplier<Optional<PreparedJob>> preparer;
  private final Executor preparing;
  private final UnaryOperator<PreparedJob> depositor;
  private final Executor depositing;

  private CompletableFuture<Optional<PreparedJob>> next = NONE;
  private CompletableFuture<Optional<PreparedJob>> afterNext = NONE;

  Lookahead(
      Supplier<Optional<PreparedJob>> preparer,
      Executor preparing,
      UnaryOperator<PreparedJob> depositor,
      Executor depositing) {
    this.preparer = preparer;
    this.preparing = preparing;
    this.depositor = depositor;
    this.depositing = depositing;
  }

  /** The leader is about to write this job, and has written all before it. */
  void begin(PreparedJob job) {
    if (job.mayBeFollowedAhead()) {
      CompletableFuture<Optional<PreparedJob>> prepared =
          afterNext.thenApplyAsync(found -> found.or(preparer), preparing);
      next = prepared.thenApplyAsync(found -> found.map(depositor), depositing);
      afterNext =
          prepared.thenCompose(
              found ->
                  found.filter(it -> it.mayBeFollowedAhead() && it.isLight()).isPresent()
                      ? CompletableFuture.supplyAsync(preparer, preparing)
                      : NONE);
    } else {
      next = NONE;
    }
  }

  /**
   * The job after the one that has begun. If there is none, or one that may not be followed ahead,
   * no other thread is left at work on the planner.
   */
  Optional<PreparedJob> await() throws InterruptedException {
    try {
      return next.get();
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
  }

  /** Waits for jobs that are no longer wanted, since their threads use what the next ones will. */
  void abandon() {
    try {
      CompletableFuture.allOf(next, afterNext).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException e) {
      LoggerFactory.getLogger(Lookahead.class).debug("an abandoned job has failed", e);
    }
  }
}
