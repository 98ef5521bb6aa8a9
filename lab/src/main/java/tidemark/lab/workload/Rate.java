package tidemark.lab.workload;

import java.util.List;

/**
 * Transactions a second, as time goes by.
 *
 * @param even whether they come at equal distances, rather than as a Poisson process
 * @param repeat whether the phases start over after the last; otherwise the base rate follows
 */
public record Rate(double perSecond, boolean even, List<Phase> phases, boolean repeat) {

  /** The rate at a time since the load began. */
  public double at(double seconds) {
    double left = seconds;
    if (repeat && !phases.isEmpty()) {
      left %= phases.stream().mapToDouble(Phase::seconds).sum();
    }
    for (Phase phase : phases) {
      if (left < phase.seconds()) {
        return perSecond * phase.levelAt(left);
      }
      left -= phase.seconds();
    }
    return perSecond;
  }

  /** How the rate moves within a phase. */
  public enum Shape {
    STEADY,
    RAMP,
    WAVE,
    BURST,
    SILENCE
  }

  /**
   * A stretch of time. Levels are multiples of the base rate.
   *
   * @param peak where a ramp ends, a wave turns, or a burst runs
   * @param period seconds from one wave or burst to the next
   * @param width seconds that a burst lasts, at the end of each period
   */
  public record Phase(
      Shape shape, double seconds, double level, double peak, double period, double width) {

    // StrictMath, because every JVM must compute the same log.
    double levelAt(double time) {
      return switch (shape) {
        case STEADY -> level;
        case RAMP -> level + (peak - level) * time / seconds;
        case WAVE -> level + (peak - level) * (1 - StrictMath.cos(2 * Math.PI * time / period)) / 2;
        case BURST -> time % period >= period - width ? peak : level;
        case SILENCE -> 0;
      };
    }

    Phase stretched(double factor) {
      return new Phase(shape, seconds * factor, level, peak, period * factor, width * factor);
    }
  }
}
