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
  void redundantQueuesKeepWhatIsNotAppliedAsFarAsTheSourceCanSpareIt() {
    WalReleasePolicy walRelease = new WalReleasePolicy(true);
    assertThat(advance(walRelease, 5000, 4900, 1000)).isZero();
    assertThat(advance(walRelease, 5400, 4900, 1000)).isZero();
    assertThat(advance(walRelease, 5600, 4900, 1000)).isEqualTo(5000);
    assertThat(advance(walRelease, 5700, 5650, 1000)).isEqualTo(5600);
    assertThat(advance(walRelease, 9000, 5650, 1000)).isEqualTo(9000);
  }

  @Test
  void aNewCaptureKeepsNoMoreBehindACopyThatIsFarBehindAlready() {
    WalReleasePolicy walRelease = new WalReleasePolicy(true);
    assertThat(advance(walRelease, 5000, 0, 1000)).as("the gate has not reported").isZero();
    assertThat(advance(walRelease, 5000, 100, 1000)).isEqualTo(5000);
  }

  @Test
  void aLateReportTakesNothingBack() {
    WalReleasePolicy walRelease = new WalReleasePolicy(false);
    advance(walRelease, 400, 400);

    assertThat(advance(walRelease, 500, 100)).isEqualTo(400);
  }

  private static long advance(WalReleasePolicy walRelease, long gate, long consistent) {
    return walRelease.advance(new Lsn(gate), new Lsn(consistent), 0).bits();
  }

  private static long advance(WalReleasePolicy walRelease, long gate, long consistent, long spare) {
    return walRelease.advance(new Lsn(gate), new Lsn(consistent), spare).bits();
  }
}
