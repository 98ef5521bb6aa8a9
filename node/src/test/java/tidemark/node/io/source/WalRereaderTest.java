package tidemark.node.io.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

class WalRereaderTest {
  private static final Lsn START = new Lsn(1);
  private static final int KEEPALIVE_BYTES = 18;

  /** Keepalives, whose LSNs count up. */
  private static final class Counting implements Source.Stream {
    private long lsn = START.bits();

    @Override
    public byte[] next() {
      return keepalive(++lsn);
    }

    @Override
    public void release(Lsn released) {}
  }

  @Test
  void captureGoesOnWithWhatWasRereadAndThenWithTheSameStream() throws Exception {
    WalRereader rereader = rereadUpTo(3);

    assertThat(rereader.rewindTo(START)).isTrue();
    for (long lsn = 2; lsn <= 4; lsn++) {
      assertThat(rereader.next()).isEqualTo(keepalive(lsn));
    }
  }

  /**
   * A file would take the disk from the bookie, and be freed only once that had taken all of it.
   */
  @Test
  void whatDoesNotFitInMemoryIsReadFromTheSourceAgain() throws Exception {
    assertThat(rereadUpTo((17 << 20) / KEEPALIVE_BYTES).rewindTo(START)).isFalse();
  }

  private static WalRereader rereadUpTo(long end) throws Exception {
    WalRereader rereader = new WalRereader(new Counting(), START);
    rereader.check(
        new WalFingerprint(
            Optional.empty(),
            WalFingerprint.KnownCommit.at(START),
            new TimedLsn(new Lsn(end), 0),
            new WalFingerprint.Copies(START, TimedLsn.ZERO, Lsn.ZERO, Lsn.ZERO, TimedLsn.ZERO),
            false));
    return rereader;
  }

  private static byte[] keepalive(long lsn) {
    return ByteBuffer.allocate(KEEPALIVE_BYTES).put((byte) 'k').putLong(lsn).array();
  }
}
