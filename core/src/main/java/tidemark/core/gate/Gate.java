package tidemark.core.gate;

import java.util.Arrays;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.TimedLsn;

/** The lowest mark of all channels. A late or repeated report changes nothing. */
public final class Gate {
  private final DurableWatermark[] tails;

  /** Asked for far more often than it changes; -1 when it has to be looked for again. */
  private int laggard = -1;

  public Gate(int channels) {
    tails = new DurableWatermark[channels];
    Arrays.fill(tails, DurableWatermark.UNKNOWN);
  }

  public void report(int channel, DurableWatermark watermark) {
    tails[channel] = tails[channel].merge(watermark);
    laggard = -1;
  }

  /** The frames that have been reported for the channel are all that it has up to this mark. */
  public void vouch(int channel, TimedLsn mark) {
    DurableWatermark known = tails[channel];
    if (!known.mark().covers(mark)) {
      tails[channel] = new DurableWatermark(known.frames(), known.bytes(), mark);
      laggard = -1;
    }
  }

  public DurableWatermark tail(int channel) {
    return tails[channel];
  }

  public TimedLsn position() {
    return tails[laggard()].mark();
  }

  /** The channel that the others wait for; the lowest-numbered one in a tie. */
  public int laggard() {
    if (laggard < 0) {
      laggard = 0;
      for (int channel = 1; channel < tails.length; channel++) {
        if (!tails[channel].mark().covers(tails[laggard].mark())) {
          laggard = channel;
        }
      }
    }
    return laggard;
  }
}
