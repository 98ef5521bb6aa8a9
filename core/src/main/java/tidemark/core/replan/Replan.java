package tidemark.core.replan;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.capture.Capture;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.RoutingPlan;

/**
 * Ends a capture's queues at an LSN, and waits until every copy stands exactly there. The routing
 * can then change, since no change that was routed the old way is left to apply or to revoke.
 *
 * <p>Whatever takes long is done first, while commits still flow: rows that were written early are
 * revoked, and a site that lags catches up. Nothing is stored, so a crash cancels it. The caller
 * makes it final by storing the new queues' set-up.
 */
public final class Replan {
  /** How a replan ends. */
  public sealed interface Outcome {}

  /** New queues may begin with this watermark and digest, and with capture's present catalog. */
  public record Ready(TimedLsn at, CommitDigest unnoted) implements Outcome {}

  /** The caller lets capture {@linkplain Capture#goOn go on}. */
  public record Cancelled(List<Problem> reasons) implements Outcome {}

  private final RoutingPlan next;
  private final Map<String, Integer> shards;
  private final Duration maxPause;
  private final ReplanPause pause;

  private boolean hasBegun;
  private long fewestEarlyWrites = Long.MAX_VALUE;
  private long progressNanos;
  private boolean hasWithdrawn;

  /**
   * Nothing happens before the first {@link #review}.
   *
   * @param shards how many each site has
   * @param maxPause how long a site may stand still for the others
   */
  public Replan(RoutingPlan next, Map<String, Integer> shards, Duration maxPause) {
    this.next = next;
    this.shards = shards;
    this.maxPause = maxPause;
    pause = new ReplanPause(maxPause);
  }

  /** Takes a new look at all copies. To be called until there is an outcome. */
  public Optional<Outcome> review(Capture capture, List<CopyStanding> copies, long nowNanos) {
    Lsn end = capture.read().lsn();
    Optional<CopyStanding> awaited =
        copies.stream()
            .filter(copy -> !copy.isExactlyAt(end) || copy.earlyWrites() > 0)
            .findFirst();
    boolean isReady = capture.hasEnded() && awaited.isEmpty();
    if (!hasBegun || isReady) {
      List<Problem> problems =
          ReplanRules.ofChange(capture.router().plan(), next, capture.catalog(), shards);
      if (!problems.isEmpty()) {
        return Optional.of(new Cancelled(problems));
      }
    }
    hasBegun = true;
    if (isReady) {
      return Optional.of(new Ready(capture.read(), capture.unnoted().upTo(end)));
    } else if (!capture.hasEnded()) {
      long earlyWrites = copies.stream().mapToLong(CopyStanding::earlyWrites).sum();
      prepare(capture, earlyWrites, pause.wouldBeShort(copies, nowNanos), nowNanos);
    } else if (pause.isTooLong(copies, end, nowNanos)) {
      return Optional.of(new Cancelled(List.of(tooSlow(awaited.orElseThrow(), end))));
    }
    return Optional.empty();
  }

  private void prepare(Capture capture, long earlyWrites, boolean sitesAreClose, long nowNanos) {
    if (earlyWrites > 0 && !hasWithdrawn && capture.canEnd()) {
      hasWithdrawn = true;
      fewestEarlyWrites = Long.MAX_VALUE;
      capture.withdrawChunks();
    }
    if (earlyWrites < fewestEarlyWrites) {
      fewestEarlyWrites = earlyWrites;
      progressNanos = nowNanos;
    }
    if ((earlyWrites == 0 && sitesAreClose && capture.canEnd())
        || nowNanos - progressNanos > ReplanPause.PATIENCE_NANOS) {
      capture.end();
    }
  }

  private Problem tooSlow(CopyStanding copy, Lsn end) {
    return new Problem(
        "the replan was cancelled, since a site had stood still for over %d ms"
            .formatted(maxPause.toMillis()),
        copy.isExactlyAt(end)
            ? "Copy %s was still revoking the rows of a large, open transaction."
                .formatted(copy.name())
            : "Copy %s was at %s, and all have to be at %s."
                .formatted(copy.name(), copy.durable(), end),
        "See \"tidemark status\". Then try again, or allow more with --max-pause.");
  }
}
