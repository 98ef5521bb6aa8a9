package tidemark.core.handover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CheckedReleasesTest {
  @Test
  void onlyANewerReleaseIsLeftToTheWalsender() {
    assertThat(CheckedReleases.obstacle(150_000)).isEmpty();
    assertThat(CheckedReleases.obstacle(170_012)).isEmpty();
    assertThat(CheckedReleases.obstacle(170_099).orElseThrow())
        .contains("PostgreSQL 17.99", "decoding = \"physical\"");
    assertThat(CheckedReleases.obstacle(990_000)).isPresent();
  }
}
