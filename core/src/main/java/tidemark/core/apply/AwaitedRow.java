package tidemark.core.apply;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.TableFailureException;

/** A row that a key update moves to a channel, and that the old key's channel has not saved. */
public record AwaitedRow(int table, long handover, Lsn commit) {
  /**
   * The old key's channel on one copy, at one instant.
   *
   * @param floor the copy has no state from before this LSN
   * @param awaits the handover that it has long been waiting for itself, with its commit. At a
   *     barrier, those that the other channels of its copy wait for, since it waits for them.
   */
  public record Sender(boolean hasSaved, Lsn applied, Lsn floor, Map<Long, Lsn> awaits) {}

  /** The waiting channel on another copy of its own shard, at its own site. */
  public record Peer(boolean isBeingRebuilt, Lsn applied) {}

  /** What the senders and the peers show of the row. */
  public enum Outlook {
    MAY_COME,
    /** The sender's shard has skipped it or removed it. The gate sees that too, and rebuilds. */
    BELOW_FLOOR,
    /** The same, and the gate is rebuilding a peer, which will not need the row. */
    PEER_IS_BEING_REBUILT,
    /** The same, but a peer is past the commit. The gate rebuilds this copy from that one. */
    PEER_IS_PAST,
    LOST
  }

  /**
   * The row will never come if its sender is past the commit, or waits in a circle that leads back
   * to this row. The source's changes have an order, so such a circle has lost a row. Only a circle
   * within this commit counts: a row of an earlier one is judged by the channel that waits for it.
   *
   * @param senders for a handover, its sender on each copy that answers
   */
  public Outlook outlook(LongFunction<List<Sender>> senders) {
    List<Sender> copies = senders.apply(handover);
    boolean lost =
        isMissing(copies)
            && copies.stream()
                .allMatch(
                    each ->
                        each.applied().covers(commit)
                            || waitsForThis(each, senders, new HashSet<>()));
    if (!lost) {
      return Outlook.MAY_COME;
    }
    return copies.stream().anyMatch(each -> each.floor().covers(commit))
        ? Outlook.BELOW_FLOOR
        : Outlook.LOST;
  }

  /** The same, but a row that was skipped is not missed by a shard that has another way on. */
  public Outlook outlook(LongFunction<List<Sender>> senders, Supplier<List<Peer>> peers) {
    Outlook alone = outlook(senders);
    List<Peer> others = alone == Outlook.BELOW_FLOOR ? peers.get() : List.of();
    if (others.stream().anyMatch(peer -> peer.applied().covers(commit))) {
      return Outlook.PEER_IS_PAST;
    }
    return others.stream().anyMatch(Peer::isBeingRebuilt) ? Outlook.PEER_IS_BEING_REBUILT : alone;
  }

  private boolean waitsForThis(Sender sender, LongFunction<List<Sender>> senders, Set<Long> seen) {
    return sender.awaits().containsKey(handover)
        || sender.awaits().keySet().stream()
            .filter(other -> sender.awaits().get(other).equals(commit))
            .filter(seen::add)
            .map(senders::apply)
            .filter(AwaitedRow::isMissing)
            .flatMap(List::stream)
            .anyMatch(each -> waitsForThis(each, senders, seen));
  }

  private static boolean isMissing(List<Sender> copies) {
    return !copies.isEmpty() && copies.stream().noneMatch(Sender::hasSaved);
  }

  public TableFailureException failure() {
    String message = "A row whose key the source changed is missing from its former channel";
    return new TableFailureException(table, commit, List.of(new Problem(message, "", "")));
  }
}
