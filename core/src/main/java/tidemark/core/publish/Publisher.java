package tidemark.core.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import tidemark.core.Invariant;
import tidemark.core.log.Moment;

/**
 * What is known about one replica server, from the time of connecting to it. For a head, read
 * "shard" for "channel".
 */
public final class Publisher {
  private final Reach[] hints;
  private Moment consistent = Moment.ZERO;
  private Optional<Moment> proof = Optional.empty();

  public Publisher(int channels) {
    hints = new Reach[channels];
    Arrays.fill(hints, Reach.NONE);
  }

  /**
   * A worker's latest report counts even if it is lower, as it is after the replica has lost
   * commits.
   */
  public void hint(int channel, Reach reach) {
    hints[channel] = reach;
  }

  /** A shard has published this. */
  public void hint(int shard, Moment consistent) {
    hints[shard] = new Reach(consistent, consistent.lsn());
  }

  public Moment hint(int channel) {
    return hints[channel].moment();
  }

  /** Whether publishing now should move the consistent LSN, or its time. */
  public boolean isDue() {
    return wouldAdvance(lowestHint());
  }

  public boolean wouldAdvance(Moment next) {
    return !consistent.covers(next) || next.micros() > consistent.micros();
  }

  public Moment lowestHint() {
    return Arrays.stream(hints).map(Reach::moment).reduce(Moment.MAX, Moment::floor);
  }

  /** The lowest reach. {@code numbers} gives the number under which the server knows a channel. */
  public Proposal propose(IntUnaryOperator numbers) {
    List<Proposal.Demand> demands = new ArrayList<>();
    for (int channel = 0; channel < hints.length; channel++) {
      if (!consistent.lsn().covers(hints[channel].applied())) {
        demands.add(new Proposal.Demand(numbers.applyAsInt(channel), hints[channel].applied()));
      }
    }
    return new Proposal(consistent.lsn(), lowestHint(), demands);
  }

  /** The channel that has reached least; the lowest-numbered one in a tie. */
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
  public void published(Moment now) {
    Invariant.check(now.covers(consistent), "the consistent LSN never moves backward");
    consistent = now;
  }

  public Moment consistent() {
    return consistent;
  }

  /**
   * Takes a gate that is no older than the connection to the server. Everything ever published lies
   * at or below it, so reaching it proves that the server has lost nothing (rule 7). Of several,
   * the lowest is enough.
   */
  public void mustReach(Moment gate) {
    proof = Optional.of(proof.orElse(gate).min(gate));
  }

  public boolean mayServe() {
    return proof.map(consistent::covers).orElse(false);
  }
}
