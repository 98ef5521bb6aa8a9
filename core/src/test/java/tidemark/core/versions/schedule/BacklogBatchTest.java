package tidemark.core.versions.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogBatchTest {
  private static final long MUCH = 100 << 20;
  private final BacklogBatch batch = new BacklogBatch();

  @Test
  void itIsLargeOnlyWhileTurnsAreQuickAndMuchIsWaiting() {
    assertThat(afterTurns(1, 0)).isEqualTo(BacklogBatch.LEAST_BYTES);
    assertThat(afterTurns(1, MUCH)).isEqualTo(BacklogBatch.MOST_BYTES);
    assertThat(afterTurns(2 * BacklogBatch.LONG_TURN_NANOS, MUCH))
        .isEqualTo(BacklogBatch.LEAST_BYTES);
    assertThat(afterTurns(1, MUCH)).isEqualTo(BacklogBatch.MOST_BYTES);
    assertThat(afterTurns(1, 0)).isEqualTo(BacklogBatch.LEAST_BYTES);
  }

  private long afterTurns(long tookNanos, long waitingBytes) {
    for (int turn = 0; turn < 10; turn++) {
      batch.turnEnded(tookNanos, waitingBytes);
    }
    return batch.bytes();
  }
}
