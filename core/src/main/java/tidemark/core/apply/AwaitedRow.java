package tidemark.core.apply;

import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.TableFailureException;

/** A row that a key update moves to a channel, and that the old key's channel has not saved. */
public record AwaitedRow(int table, long handover, Lsn commit) {
  /**
   * The old key's channel on one copy, at one instant.
   *
   * @param awaits the moved row that it has long been waiting for itself
   */
  public record Sender(boolean hasSaved, Lsn applied, OptionalLong awaits) {}

  /**
   * Whether the row will never come: its sender is past the commit, or waits in a circle that leads
   * back to this row. The source's updates have an order, so such a circle has lost a row.
   *
   * @param senders for a handover, its sender on each copy that answers
   */
  public boolean isLost(LongFunction<List<Sender>> senders) {
    List<Sender> copies = senders.apply(handover);
    return isMissing(copies)
        && copies.stream()
            .allMatch(
                each ->
                    each.applied().covers(commit) || waitsForThis(each, senders, new HashSet<>()));
  }

  private boolean waitsForThis(Sender sender, LongFunction<List<Sender>> senders, Set<Long> seen) {
    if (sender.awaits().isEmpty() || !seen.add(sender.awaits().getAsLong())) {
      return false;
    }
    long next = sender.awaits().getAsLong();
    if (next == handover) {
      return true;
    }
    List<Sender> copies = senders.apply(next);
    return isMissing(copies) && copies.stream().anyMatch(each -> waitsForThis(each, senders, seen));
  }

  private static boolean isMissing(List<Sender> copies) {
    return !copies.isEmpty() && copies.stream().noneMatch(Sender::hasSaved);
  }

  public TableFailureException failure() {
    String message = "A row whose key the source changed is missing from its former channel";
    return new TableFailureException(table, commit, List.of(new Problem(message, "", "")));
  }
}
