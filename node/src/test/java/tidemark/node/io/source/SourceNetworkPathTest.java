package tidemark.node.io.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import tidemark.node.io.source.SourceNetworkPath.Measurement;

class SourceNetworkPathTest {
  private long nowMicros = 1_000_000_000;
  private int queries;

  @Test
  void theClockOffsetComesFromTheShortestRoundTrip() throws SQLException {
    Measurement measurement =
        Measurement.take(
            () -> {
              // All replies but the seventh are held up on their way back.
              nowMicros += 150;
              long there = nowMicros - 3_600_000_000L;
              nowMicros += ++queries == 7 ? 150 : 2000;
              return there;
            },
            () -> nowMicros);

    assertThat(measurement).isEqualTo(new Measurement(300, -3_600_000_000L));
  }

  @Test
  void aDistantSourceIsAskedOnlyAFewTimesAndGetsNoSmallWindow() throws SQLException {
    Measurement measurement =
        Measurement.take(
            () -> {
              queries++;
              return nowMicros += 80_000;
            },
            () -> nowMicros);

    assertThat(queries).isEqualTo(3);
    assertThat(new SourceNetworkPath(measurement).driverSettings())
        .isEqualTo(PacedSockets.driverSettings(0));
  }

  @Test
  void aSourceInTheSameRegionGetsALargerWindowIfTheSystemAllowsIt() throws IOException {
    assertThat(new SourceNetworkPath(new Measurement(10_000, 0)).driverSettings())
        .isEqualTo(PacedSockets.driverSettings(500_000));
    assertThat(PacedSockets.behindMicros(500_000)).isBetween(30_000L, 50_000L);
    assertThat(PacedSockets.allowsReceiveBuffer(PacedSockets.MIN_WINDOW_BYTES)).isTrue();
    assertThat(PacedSockets.allowsReceiveBuffer(Integer.MAX_VALUE)).isFalse();
  }

  @Test
  void theWindowCoversTheRoundTripUntilThatHasGrownForGood() {
    SourceNetworkPath path = new SourceNetworkPath(new Measurement(400, 5));
    assertThat(path.driverSettings()).isEqualTo(PacedSockets.driverSettings(40_000));

    for (long roundTrip : new long[] {5000, 5000, 1100, 5000, 5000}) {
      path.update(new Measurement(roundTrip, 7));
      assertThat(path.needsNewWindow()).isFalse();
    }
    path.update(new Measurement(5000, 9));

    assertThat(path.needsNewWindow()).isTrue();
    assertThat(path.clockOffsetMicros()).isEqualTo(9);
  }
}
