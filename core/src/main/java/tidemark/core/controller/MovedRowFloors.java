package tidemark.core.controller;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import tidemark.core.log.Lsn;

/**
 * For each copy of a site, the LSN below which the rows that key updates have moved to it may be
 * gone: another shard has skipped them, or they have been removed.
 */
final class MovedRowFloors {
  private static final long SETTLE_NANOS = Duration.ofSeconds(1).toNanos();

  private final List<List<CopyState>> byShard;

  /**
   * What the site had published a second or two ago. When a moved row comes late, one copy gets it
   * first and the site publishes it, while the other's last report still says that it waits.
   */
  private Lsn settled = Lsn.ZERO;

  private Lsn settling = Lsn.ZERO;
  private long settlingSinceNanos;

  MovedRowFloors(List<List<CopyState>> byShard, long nowNanos) {
    this.byShard = byShard;
    settlingSinceNanos = nowNanos;
  }

  void review(Lsn highestPublished, Step step) {
    if (step.since(settlingSinceNanos) > SETTLE_NANOS) {
      settled = settling;
      settling = highestPublished;
      settlingSinceNanos = step.now();
    }
  }

  Function<CopyState, Lsn> at(long nowNanos) {
    List<Lsn> skipped = byShard.stream().map(shard -> skippedBy(shard, nowNanos)).toList();
    return copy -> {
      Lsn floor = removedFor(copy, nowNanos);
      for (int shard = 0; shard < skipped.size(); shard++) {
        floor = shard == copy.shard().number() ? floor : floor.max(skipped.get(shard));
      }
      return floor;
    };
  }

  /**
   * Rows that the site has published may have been removed. But a slow copy of another shard has
   * yet to hand over its own, and a copy whose peer serves the readers can wait for that.
   */
  private Lsn removedFor(CopyState copy, long nowNanos) {
    if (byShard.get(copy.shard().number()).stream()
        .noneMatch(peer -> peer.confirmed().lsn().covers(settled))) {
      return settled;
    }
    return byShard.stream()
        .flatMap(List::stream)
        .filter(other -> !other.shard().equals(copy.shard()))
        .filter(other -> other.mayApplyMore(nowNanos) && !other.awaitsRow())
        .map(other -> other.consistent().lsn().max(other.floor()))
        .reduce(settled, Lsn::min);
  }

  /**
   * Up to here, no copy of the shard will hand over a row that it has not. A floor alone does not
   * show that: another copy may have none, and one that is still below its floor may only be slow.
   */
  private static Lsn skippedBy(List<CopyState> shard, long nowNanos) {
    return shard.stream()
        .filter(copy -> copy.mayApplyMore(nowNanos))
        .map(copy -> copy.floor().min(copy.consistent().lsn()))
        .reduce(Lsn::min)
        .orElseGet(() -> shard.stream().map(CopyState::floor).reduce(Lsn.ZERO, Lsn::max));
  }
}
