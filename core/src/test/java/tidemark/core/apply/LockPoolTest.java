package tidemark.core.apply;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LockPoolTest {
  private final LockPool pool = new LockPool(1000);
  private final LockPool.Share first = pool.newShare();
  private final LockPool.Share second = pool.newShare();

  @Test
  void oneBatchMayHaveMostLocksButLeavesSomeForTheNext() {
    assertThat(first.growTo(800)).isTrue();
    assertThat(first.growTo(801)).isFalse();
    assertThat(second.growTo(161)).isFalse();
    assertThat(second.growTo(160)).isTrue();
  }

  @Test
  void whatIsReleasedIsThereForOthers() {
    first.growTo(800);
    first.release();
    first.release();

    assertThat(second.growTo(801)).isFalse();
    assertThat(second.growTo(800)).isTrue();
  }
}
