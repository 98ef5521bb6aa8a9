package tidemark.lab.checker;

import java.util.List;

/**
 * Lag over every transaction, from its scheduled commit until a read that covers it had returned.
 *
 * @param neverSeen transactions that were offered and that no read has covered; each is counted in
 *     the figures with the worst lag
 * @param secondsAbove1s for how long some transaction had been waiting more than a second
 */
public record LagReport(
    long transactions,
    long neverSeen,
    double p50Ms,
    double p99Ms,
    double p999Ms,
    double maxMs,
    double secondsAbove1s,
    List<Second> timeline) {

  /** The transactions that were scheduled in one second, counted from the probe's start. */
  public record Second(int second, long transactions, double p50Ms, double p99Ms, double maxMs) {}
}
