package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class ReleaseTest {
  @Test
  void redundantQueuesLetTheSourceGoUpToTheGate() {
    assertThat(advance(new Release(true), 500, 100)).isEqualTo(500);
  }

  @Test
  void aSingleCopyReleasesOnlyMarksThatHaveBeenPublished() {
    Release release = new Release(false);

    assertThat(advance(release, 200, 100)).isZero();
    assertThat(advance(release, 300, 199)).isZero();
    assertThat(advance(release, 400, 299)).isEqualTo(200);
    assertThat(advance(release, 400, 400)).isEqualTo(400);
  }

  @Test
  void aLateReportTakesNothingBack() {
    Release release = new Release(false);
    advance(release, 400, 400);

    assertThat(advance(release, 500, 100)).isEqualTo(400);
  }

  private static long advance(Release release, long gate, long consistent) {
    return release.advance(new Lsn(gate), new Lsn(consistent)).bits();
  }
}
