package tidemark.lab.driver;

import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tidemark.core.log.Lsn;

/** Holds each read back until the source's commits are known up to its LSN. Not thread-safe. */
public final class PendingVerdicts {
  private record Waiting(
      long lsn, Supplier<Optional<String>> judge, CompletableFuture<Optional<String>> verdict) {}

  private final PriorityQueue<Waiting> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Waiting::lsn));
  private long knownThrough;

  public CompletableFuture<Optional<String>> at(Lsn lsn, Supplier<Optional<String>> judge) {
    CompletableFuture<Optional<String>> verdict = new CompletableFuture<>();
    waiting.add(new Waiting(lsn.bits(), judge, verdict));
    knownThrough(knownThrough);
    return verdict;
  }

  /** Judges the reads at or below the LSN. */
  public void knownThrough(long lsn) {
    knownThrough = Math.max(knownThrough, lsn);
    while (!waiting.isEmpty() && waiting.peek().lsn() <= knownThrough) {
      Waiting read = waiting.poll();
      try {
        read.verdict().complete(read.judge().get());
      } catch (RuntimeException failure) {
        read.verdict().completeExceptionally(failure);
      }
    }
  }
}
