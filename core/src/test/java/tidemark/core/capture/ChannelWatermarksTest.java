package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.core.Fixtures.at;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.CorruptException;
import tidemark.core.log.Frame;
import tidemark.core.log.FrameItem;
import tidemark.core.log.QueueOffset;
import tidemark.core.routing.CapturePartition;

class ChannelWatermarksTest {
  private static final int BUSY = 0;
  private static final int QUIET = 1;
  private static final int MANIFESTS = 2;

  private final ChannelWatermarks watermarks =
      new ChannelWatermarks(CapturePartition.whole(2), List.of(at(0), at(0)), at(0));

  @Test
  void aSilentChannelHoldsTheLowestWatermark() {
    frame(BUSY, 100);

    assertThat(watermarks.of(BUSY)).isEqualTo(at(100));
    assertThat(watermarks.lowest()).isEqualTo(at(0));
  }

  @Test
  void aManifestAdvancesTheChannelsThatItDoesNotName() {
    manifest(0, 100, BUSY);

    assertThat(watermarks.of(QUIET)).isEqualTo(at(100));
    assertThat(watermarks.of(BUSY)).isEqualTo(at(0));
  }

  @Test
  void aNamedChannelWaitsForItsOwnFrameAndThenAdvancesToTheLatestManifest() {
    manifest(0, 100);
    manifest(100, 200, QUIET);
    manifest(200, 300);
    assertThat(watermarks.of(QUIET)).isEqualTo(at(100));

    frame(QUIET, 150);
    assertThat(watermarks.of(QUIET)).isEqualTo(at(150));

    frame(QUIET, 200);
    assertThat(watermarks.of(QUIET)).isEqualTo(at(300));
  }

  @Test
  void aChannelThatAwaitsHundredsOfFramesNeverAdvancesPastOne() {
    for (long from = 0; from < 6000; from += 20) {
      manifest(from, from + 10, BUSY);
      manifest(from + 10, from + 20);
    }

    for (long paid = 10; paid < 6000; paid += 20) {
      frame(BUSY, paid);
      assertThat(watermarks.of(BUSY).lsn().bits()).isBetween(paid, paid + 10);
    }
    assertThat(watermarks.of(BUSY)).isEqualTo(at(6000));
  }

  @Test
  void aGapInTheManifestsIsNeverBridged() {
    manifest(0, 100);

    assertThatThrownBy(() -> manifest(150, 200)).hasMessageContaining("chain");
    assertThat(watermarks.lowest()).isEqualTo(at(100));
  }

  @Test
  void aManifestThatNamesAnUnknownChannelIsRefused() {
    assertThatThrownBy(() -> manifest(0, 100, 5)).isInstanceOf(CorruptException.class);
  }

  private void frame(int channel, long watermark) {
    watermarks.durable(
        new Frame(channel, 1, false, QueueOffset.start(at(0)), at(watermark), false, new byte[0]));
  }

  private void manifest(long from, long to, int... named) {
    BitSet channels = new BitSet();
    Arrays.stream(named).forEach(channels::set);
    ByteWriter body = new ByteWriter(0);
    new FrameItem.Manifest(channels).writeTo(body);
    watermarks.durable(
        new Frame(MANIFESTS, 1, false, QueueOffset.start(at(from)), at(to), false, body.toArray()));
  }
}
