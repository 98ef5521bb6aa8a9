package tidemark.core.gate;

import java.util.Arrays;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.TimedLsn;

/** The lowest watermark of all channels. A late or repeated report changes nothing. */
public final class Gate {
  private final DurableWatermark[] tails;

  /** Cached, because it is read far more often than it changes; -1 if it must be recomputed. */
  private int laggard = -1;

  public Gate(int channels) {
    tails = new DurableWatermark[channels];
    Arrays.fill(tails, DurableWatermark.UNKNOWN);
  }

  public void report(int channel, DurableWatermark watermark) {
    tails[channel] = tails[channel].merge(watermark);
    laggard = -1;
  }

  /**
   * Raises the channel's watermark: the frames reported so far hold all its parts up to this LSN.
   */
  public void raiseWatermark(int channel, TimedLsn watermark) {
    DurableWatermark known = tails[channel];
    if (!known.watermark().covers(watermark)) {
      tails[channel] = new DurableWatermark(known.frames(), known.bytes(), watermark);
      laggard = -1;
    }
  }

  public DurableWatermark tail(int channel) {
    return tails[channel];
  }

  public TimedLsn position() {
    return tails[laggard()].watermark();
  }

  /** The channel that the others wait for; the lowest-numbered one in a tie. */
  public int laggard() {
    if (laggard < 0) {
      laggard = 0;
      for (int channel = 1; channel < tails.length; channel++) {
        if (!tails[channel].watermark().covers(tails[laggard].watermark())) {
          laggard = channel;
        }
      }
    }
    return laggard;
  }
}
