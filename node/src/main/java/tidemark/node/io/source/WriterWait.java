package tidemark.node.io.source;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Waits for the transactions that hold a write lock on one table at the first look to end. It only
 * watches {@code pg_locks}: asking for a conflicting lock would make later writers queue behind us.
 */
public final class WriterWait {
  /** A lock holder. The pid of a prepared transaction is 0. */
  public record Writer(String transaction, int pid) {
    boolean isPrepared() {
      return pid == 0;
    }
  }

  private Optional<Set<Writer>> awaited = Optional.empty();

  /** Takes the table's present writers, and returns whether all the awaited ones have ended. */
  public boolean isOver(Set<Writer> present) {
    Set<Writer> before = awaited.orElse(present);
    // A transaction changes its identity when it is prepared, so any prepared one may be this one.
    boolean mayBePrepared =
        before.stream().anyMatch(writer -> !writer.isPrepared() && !present.contains(writer));
    Set<Writer> left = new HashSet<>(present);
    left.removeIf(writer -> !before.contains(writer) && !(mayBePrepared && writer.isPrepared()));
    awaited = Optional.of(left);
    return left.isEmpty();
  }

  /** Who is still waited for, for an operator. Empty before the first look. */
  public String describe() {
    return awaited.orElse(Set.of()).stream()
        .map(writer -> writer.isPrepared() ? "see pg_prepared_xacts" : "pid " + writer.pid())
        .distinct()
        .sorted()
        .limit(10)
        .collect(Collectors.joining(", "));
  }
}
