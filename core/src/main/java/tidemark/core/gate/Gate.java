package tidemark.core.gate;

import java.util.Arrays;
import tidemark.core.log.Moment;
import tidemark.core.log.Tail;

/** The lowest mark of all channels. A late or repeated report changes nothing. */
public final class Gate {
  private final Tail[] tails;

  public Gate(int channels) {
    tails = new Tail[channels];
    Arrays.fill(tails, Tail.UNKNOWN);
  }

  public void report(int channel, Tail tail) {
    tails[channel] = tails[channel].merge(tail);
  }

  public Tail tail(int channel) {
    return tails[channel];
  }

  public Moment position() {
    return tails[laggard()].mark();
  }

  /** The channel that the others wait for; the lowest-numbered one in a tie. */
  public int laggard() {
    int laggard = 0;
    for (int channel = 1; channel < tails.length; channel++) {
      if (!tails[channel].mark().covers(tails[laggard].mark())) {
        laggard = channel;
      }
    }
    return laggard;
  }
}
