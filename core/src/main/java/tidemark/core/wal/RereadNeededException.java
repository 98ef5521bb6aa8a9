package tidemark.core.wal;

import java.util.Set;
import java.util.function.IntPredicate;

/**
 * A {@link WalDecoder} has let go of a large transaction's rows, and it is still open where
 * delivery starts. It has given no commit yet.
 */
public final class RereadNeededException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Set<Integer> open;

  RereadNeededException(Set<Integer> open) {
    super("a large transaction has to be read again");
    this.open = open;
  }

  /** For the next decoder's {@link WalDecoder#expectAtStart}. */
  public IntPredicate openAtStart() {
    return open::contains;
  }
}
