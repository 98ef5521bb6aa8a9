package tidemark.core.handover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CheckedReleasesTest {
  @Test
  void onlyANewerReleaseNeedsATrial() {
    assertThat(CheckedReleases.includes(150_000)).isTrue();
    assertThat(CheckedReleases.includes(170_012)).isTrue();
    assertThat(CheckedReleases.includes(170_099)).isFalse();
    assertThat(CheckedReleases.includes(990_000)).isFalse();
  }
}
