package tidemark.lab.checker;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tidemark.core.log.Lsn;

/**
 * Queries that must all see one state, and the way to tell whether they did.
 *
 * @param queries each a {@code SELECT} of one column and at most one row, run with the time zone
 *     UTC; its answer is the value as text, and empty for no row or for NULL
 */
public record Read(List<String> queries, Verifier verifier) {

  /** Compares answers with the source. */
  @FunctionalInterface
  public interface Verifier {
    /** Completes, now or later, with what is wrong; empty if the answers are right at the LSN. */
    CompletableFuture<Optional<String>> verdict(Lsn lsn, List<String> answers);
  }
}
