package tidemark.node.command.promote.sequence;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TEN;
import static java.math.BigInteger.ZERO;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.core.capture.SequenceAllowance;
import tidemark.node.io.definitions.Definitions.Sequence;
import tidemark.node.io.sequence.SequenceReading;

/**
 * Computes the value at which to restart a sequence after the source is lost.
 *
 * @param recorded the position of its {@link SequenceEvidence}
 * @param unreadBytes how much WAL lies between the last reading and the final LSN
 * @param used the furthest value that was found in its columns
 */
record SequenceMove(
    Sequence sequence, SequenceReading.Value recorded, long unreadBytes, Optional<Long> used) {
  /** A margin for values that lost transactions took, and that clients may have seen. */
  private static final long MARGIN_STEPS = 1000;

  private static final int MARGIN_READINGS = 10;

  private static final Map<String, Long> TYPE_LIMITS =
      Map.of("smallint", (long) Short.MAX_VALUE, "integer", (long) Integer.MAX_VALUE);

  /** The value to count as taken. */
  long last() {
    BigInteger steps = loggedSteps().add(margin()).min(maxMargin());
    BigInteger over = steps.subtract(room());
    return (over.signum() > 0
            ? big(ascending() ? sequence.min() : sequence.max())
                .add(over.subtract(ONE).multiply(increment()))
            : base().add(steps.multiply(increment())))
        .longValueExact();
  }

  /** Whether no value that a row up to the final LSN took can come again, before it cycles. */
  boolean isSafe() {
    return loggedSteps().compareTo(maxMargin()) <= 0;
  }

  /** The furthest value that is known to be taken, rounded on to one that the sequence can give. */
  private BigInteger base() {
    BigInteger anchor = big(recorded.last());
    if (used.isEmpty() || sequence.cycle() || isOutlier()) {
      return anchor;
    }
    BigInteger beyond = big(used.get()).subtract(anchor).multiply(direction()).max(ZERO);
    BigInteger steps = beyond.add(increment().abs()).subtract(ONE).divide(increment().abs());
    return steps.compareTo(stepsFrom(anchor)) > 0
        ? big(used.get())
        : anchor.add(steps.multiply(increment()));
  }

  /**
   * Whether a row has a value at the very end of the range that the sequence cannot have produced.
   * Skipping past it would exhaust the sequence.
   */
  private boolean isOutlier() {
    return used.isPresent()
        && stepsFrom(big(used.get())).compareTo(big(MARGIN_STEPS)) < 0
        && stepsFrom(big(recorded.last())).divide(TEN).compareTo(big(MARGIN_STEPS)) > 0
        && stepsFrom(big(recorded.last())).divide(TEN).compareTo(loggedSteps()) > 0;
  }

  /**
   * All that the WAL since the reading could account for. The rows prove nothing: a value may have
   * gone to any column, or to a row that was deleted.
   */
  private BigInteger loggedSteps() {
    return SequenceAllowance.stepsToPass(unreadBytes, sequence.cache());
  }

  private BigInteger margin() {
    double pace = recorded.pace();
    return BigDecimal.valueOf(pace * MARGIN_READINGS)
        .toBigInteger()
        .divide(increment().abs())
        .add(big(MARGIN_STEPS));
  }

  /** A tenth of what is left, or of a cycle: a margin must not use the sequence up. */
  private BigInteger maxMargin() {
    return (sequence.cycle()
            ? big(sequence.max()).subtract(big(sequence.min())).divide(increment().abs())
            : room())
        .divide(SequenceAllowance.PART_OF_ROOM);
  }

  private BigInteger room() {
    return stepsFrom(base());
  }

  /**
   * The steps left to the end of the sequence's range, or of its columns' types if that is nearer.
   */
  private BigInteger stepsFrom(BigInteger value) {
    BigInteger limit =
        Stream.concat(
                Stream.of(big(ascending() ? sequence.max() : sequence.min()).multiply(direction())),
                sequence.uses().stream()
                    .filter(use -> !sequence.cycle() && TYPE_LIMITS.containsKey(use.type()))
                    .map(use -> big(TYPE_LIMITS.get(use.type()))))
            .reduce(BigInteger::min)
            .orElseThrow();
    return limit.subtract(value.multiply(direction())).max(ZERO).divide(increment().abs());
  }

  private boolean ascending() {
    return sequence.increment() > 0;
  }

  private BigInteger direction() {
    return big(Long.signum(sequence.increment()));
  }

  private BigInteger increment() {
    return big(sequence.increment());
  }

  private static BigInteger big(long value) {
    return BigInteger.valueOf(value);
  }
}
