package tidemark.core.publish;

import java.util.Arrays;
import java.util.Optional;
import tidemark.core.Invariant;
import tidemark.core.log.Moment;

/**
 * What is known about one replica server, from the time of connecting to it. For a head, read
 * "shard" for "channel".
 */
public final class Publisher {
  private final Moment[] hints;
  private Moment consistent = Moment.ZERO;
  private Optional<Moment> proof = Optional.empty();

  public Publisher(int channels) {
    hints = new Moment[channels];
    Arrays.fill(hints, Moment.ZERO);
  }

  /** A worker says that it has committed this reach. The latest word counts, even if lower. */
  public void hint(int channel, Moment reach) {
    hints[channel] = reach;
  }

  public Moment hint(int channel) {
    return hints[channel];
  }

  /** Whether publishing now should move the consistent LSN, or its time. */
  public boolean isDue() {
    Moment lowest = lowestHint();
    return !consistent.covers(lowest) || lowest.micros() > consistent.micros();
  }

  public Moment lowestHint() {
    return Arrays.stream(hints).reduce(Moment.MAX, Moment::floor);
  }

  /** The channel that has reached least; the lowest-numbered one in a tie. */
  public int laggard() {
    int laggard = 0;
    for (int channel = 1; channel < hints.length; channel++) {
      if (!hints[channel].covers(hints[laggard])) {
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
   * at or below it, so reaching it proves that the server has lost nothing (rule 7).
   */
  public void mustReach(Moment gate) {
    proof = proof.or(() -> Optional.of(gate));
  }

  public boolean mayServe() {
    return proof.map(consistent::covers).orElse(false);
  }
}
