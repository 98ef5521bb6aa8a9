package tidemark.core.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import tidemark.core.Invariant;
import tidemark.core.log.TimedLsn;

/** How far the workers of one copy have come, from the time of connecting to it. */
public final class Publisher {
  private final ResolvedLsn[] hints;
  private TimedLsn consistent = TimedLsn.ZERO;

  public Publisher(int channels) {
    hints = new ResolvedLsn[channels];
    Arrays.fill(hints, ResolvedLsn.NONE);
  }

  /**
   * A worker's latest report counts even if it is lower, as it is after the replica has lost
   * commits.
   */
  public void hint(int channel, ResolvedLsn resolved) {
    hints[channel] = resolved;
  }

  public TimedLsn hint(int channel) {
    return hints[channel].timedLsn();
  }

  /** Whether publishing now should move the consistent LSN, or its time. */
  public boolean isDue() {
    TimedLsn next = lowestHint();
    return !consistent.covers(next) || next.micros() > consistent.micros();
  }

  public TimedLsn lowestHint() {
    return Arrays.stream(hints).map(ResolvedLsn::timedLsn).reduce(TimedLsn.MAX, TimedLsn::floor);
  }

  /**
   * Proposes the lowest resolved LSN. {@code numbers} gives the number under which the server knows
   * a channel.
   */
  public PublishProposal propose(IntUnaryOperator numbers) {
    List<PublishProposal.Demand> demands = new ArrayList<>();
    for (int channel = 0; channel < hints.length; channel++) {
      if (!consistent.lsn().covers(hints[channel].applied())) {
        demands.add(
            new PublishProposal.Demand(numbers.applyAsInt(channel), hints[channel].applied()));
      }
    }
    return new PublishProposal(consistent.lsn(), lowestHint(), demands);
  }

  /** The channel with the lowest resolved LSN; the lowest-numbered one in a tie. */
  public int laggard() {
    int laggard = 0;
    for (int channel = 1; channel < hints.length; channel++) {
      if (!hint(channel).covers(hint(laggard))) {
        laggard = channel;
      }
    }
    return laggard;
  }

  /** A synchronous commit has returned this consistent LSN. */
  public void published(TimedLsn now) {
    Invariant.check(
        now.covers(consistent),
        "the consistent LSN has moved backward, from %s to %s",
        consistent,
        now);
    consistent = now;
  }
}
