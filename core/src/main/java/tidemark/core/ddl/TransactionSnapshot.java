package tidemark.core.ddl;

import java.util.List;

/**
 * The snapshot in which the source's catalogs were read, as {@code pg_current_snapshot()} gives it.
 *
 * @param transaction the transaction that read them
 */
public record TransactionSnapshot(long transaction, long xmax, List<Long> inProgress) {
  /** Sees no transaction. */
  public static final TransactionSnapshot NONE = new TransactionSnapshot(0, 0, List.of());

  /** Whether this sees a transaction that the other does not. */
  public boolean seesMoreThan(TransactionSnapshot other) {
    return xmax > other.xmax || other.inProgress.stream().anyMatch(it -> !missesAny(List.of(it)));
  }

  /** Whether the work of any of these committed transactions was invisible. */
  public boolean missesAny(List<Long> others) {
    return others.stream()
        .anyMatch(other -> other != transaction && (other >= xmax || inProgress.contains(other)));
  }
}
