package tidemark.lab.generator;

import java.math.BigInteger;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tidemark.lab.workload.TableSpec.Keys;

/**
 * The keys of one table. From zero upward come the preloaded keys, then those that batches own,
 * then the expiring and inserted ones, which go by their <em>serial</em>: the order of their birth.
 */
final class Keyspace {
  private static final int QUANTILES = 4096;

  /** Thousands of tables have only a few sizes between them. */
  private static final Map<Keys, double[]> RANKS = new ConcurrentHashMap<>();

  private final Keys spec;
  private final long firstInserted;
  private final long stride;
  private final double[] ranks;

  Keyspace(Keys spec, long firstInserted) {
    this.spec = spec;
    this.firstInserted = firstInserted;
    long step = (long) (spec.preloaded() * 0.618) + 1;
    while (BigInteger.valueOf(step).gcd(BigInteger.valueOf(spec.preloaded())).longValue() > 1) {
      step++;
    }
    this.stride = step;
    this.ranks =
        spec.skew() == 0
            ? new double[0]
            : RANKS.computeIfAbsent(spec, keys -> zipfQuantiles(keys.preloaded(), keys.skew()));
  }

  Keys spec() {
    return spec;
  }

  /** A preloaded key, drawn as updates draw them at this time. */
  long drawPreloaded(SeededRandom random, long time) {
    long rank;
    if (random.chance(spec.hotShare())) {
      rank = random.below(spec.hot());
    } else if (spec.skew() == 0) {
      rank = random.below(spec.preloaded());
    } else {
      double place = random.fraction() * QUANTILES;
      int below = (int) place;
      rank = (long) (ranks[below] + (place - below) * (ranks[below + 1] - ranks[below]));
    }
    return hottest(rank, time);
  }

  /** Rank zero is the most written. The favourites are scattered, as real accounts would be. */
  long hottest(long rank, long time) {
    long drifted = rank + (long) (spec.drift() * (time / 1e9));
    return drifted % spec.preloaded() * stride % spec.preloaded();
  }

  long keyOf(long serial) {
    return firstInserted + (spec.reuseAfter() == 0 ? serial : serial % spec.reuseAfter());
  }

  /** A key that is used again gets other values than in its last life. */
  int stampOf(long serial) {
    return spec.reuseAfter() == 0 ? 0 : (int) (serial / spec.reuseAfter()) & Integer.MAX_VALUE;
  }

  /** One more than the highest key so far. */
  long extent(long nextSerial) {
    return firstInserted
        + (spec.reuseAfter() == 0 ? nextSerial : Math.min(nextSerial, spec.reuseAfter()));
  }

  /**
   * Zipf's ranks, to interpolate in: computing a power for each row would cost more than the row.
   */
  private static double[] zipfQuantiles(long keys, double skew) {
    double rise = Math.abs(1 - skew) < 1e-6 ? 1e-6 : 1 - skew;
    double top = StrictMath.pow(keys + 1.0, rise) - 1;
    double[] ranks = new double[QUANTILES + 1];
    for (int i = 0; i <= QUANTILES; i++) {
      ranks[i] = Math.min((double) keys, StrictMath.pow(top * i / QUANTILES + 1, 1 / rise) - 1);
    }
    return ranks;
  }
}
