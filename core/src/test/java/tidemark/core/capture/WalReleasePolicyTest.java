package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class WalReleasePolicyTest {
  @Test
  void redundantQueuesLetTheSourceGoUpToTheGate() {
    assertThat(advance(new WalReleasePolicy(true), 500, 100)).isEqualTo(500);
  }

  @Test
  void unreplicatedQueuesReleaseOnlyWatermarksThatHaveBeenPublished() {
    WalReleasePolicy walRelease = new WalReleasePolicy(false);

    assertThat(advance(walRelease, 200, 100)).isZero();
    assertThat(advance(walRelease, 300, 199)).isZero();
    assertThat(advance(walRelease, 400, 299)).isEqualTo(200);
    assertThat(advance(walRelease, 400, 400)).isEqualTo(400);
  }

  @Test
  void aLateReportTakesNothingBack() {
    WalReleasePolicy walRelease = new WalReleasePolicy(false);
    advance(walRelease, 400, 400);

    assertThat(advance(walRelease, 500, 100)).isEqualTo(400);
  }

  private static long advance(WalReleasePolicy walRelease, long gate, long consistent) {
    return walRelease.advance(new Lsn(gate), new Lsn(consistent)).bits();
  }
}
