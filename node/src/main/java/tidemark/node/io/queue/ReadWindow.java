package tidemark.node.io.queue;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps a node's reads within what its link to the bookies carries. The answer to a read that has
 * timed out still takes its turn on the link, and the repeat would time out behind it. So a slow
 * read gives up its place in the window, and a prompt answer adds one. Until a read is slow, there
 * is no limit.
 */
final class ReadWindow {
  /** The window doubles in each round trip until that takes this long, so it ends at twice this. */
  private static final long PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SLOW_NANOS = 2 * PROMPT_NANOS;

  private final LongSupplier clock;
  private final Deque<Turn> waiting = new ArrayDeque<>();
  private long places = Integer.MAX_VALUE;
  private int running;
  private long lastEndNanos;

  /** About the longest that a bookie has taken for one of the last answers. */
  private long usualNanos;

  ReadWindow(LongSupplier clock) {
    this.clock = clock;
  }

  long nowNanos() {
    return clock.getAsLong();
  }

  /** How long a bookie may take before that says more about it than about the link. */
  synchronized long patienceNanos() {
    return 2 * usualNanos;
  }

  /** Starts the read in its turn. */
  CompletableFuture<LedgerRead.Answer> submit(Supplier<CompletableFuture<LedgerRead.Answer>> read) {
    Turn turn = new Turn(read);
    synchronized (this) {
      if (running == 0 && nowNanos() - lastEndNanos > SLOW_NANOS) {
        usualNanos = 0;
      }
      waiting.add(turn);
    }
    admit();
    return turn;
  }

  private void admit() {
    List<Turn> admitted = new ArrayList<>();
    synchronized (this) {
      for (; running < places && !waiting.isEmpty(); running++) {
        admitted.add(waiting.remove());
      }
    }
    admitted.forEach(Turn::start);
  }

  private synchronized void ended(long startNanos, Optional<LedgerRead.Answer> answer) {
    running--;
    lastEndNanos = nowNanos();
    if (lastEndNanos - startNanos > SLOW_NANOS) {
      places = Math.max(1, running);
    } else if (answer.isPresent() && lastEndNanos - startNanos < PROMPT_NANOS) {
      places++;
    }
    answer.ifPresent(it -> usualNanos = Math.max(it.tookNanos(), usualNanos / 8 * 7));
  }

  private final class Turn extends CompletableFuture<LedgerRead.Answer> {
    final Supplier<CompletableFuture<LedgerRead.Answer>> read;

    Turn(Supplier<CompletableFuture<LedgerRead.Answer>> read) {
      this.read = read;
    }

    void start() {
      long startNanos = nowNanos();
      var unused =
          CompletableFuture.completedFuture(read)
              .thenCompose(Supplier::get)
              .whenComplete(
                  (result, failure) -> {
                    ended(startNanos, Optional.ofNullable(result));
                    if (failure == null) {
                      complete(result);
                    } else {
                      completeExceptionally(failure);
                    }
                    admit();
                  });
    }
  }
}
