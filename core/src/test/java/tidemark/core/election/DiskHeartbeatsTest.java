package tidemark.core.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskHeartbeatsTest {
  private static final long LATER = Duration.ofSeconds(3).toNanos();

  @ParameterizedTest
  @CsvSource({
    "100, 100, true",
    "101, 100, true",
    "99, 100, false",
    "0, 100, false",
    "0, 0, false",
    "5, 0, false",
    "900, 100, false"
  })
  void aDiskIsCurrentOnlyIfAWitnessSawItStop(long found, long witnessed, boolean current) {
    DiskHeartbeats disk = new DiskHeartbeats(found, 1);
    assertThat(disk.isCurrent(LATER)).isFalse();
    disk.witnessHas(0, witnessed, LATER);

    assertThat(disk.isCurrent(LATER)).isEqualTo(current);
    assertThat(disk.beat(LATER).isPresent()).isEqualTo(current);
  }

  @Test
  void aWitnessThatKnowsMoreIsWaitedForAndOverrules() {
    DiskHeartbeats disk = new DiskHeartbeats(100, 2);
    disk.witnessHas(0, 100, 0);
    assertThat(disk.isCurrent(0)).isFalse();
    assertThat(disk.isCurrent(LATER)).isTrue();

    disk.witnessHas(1, 200, LATER);
    assertThat(disk.isCurrent(LATER)).isFalse();
  }

  /** {@code writes} stands for all that the server has acknowledged. */
  private record Image(long count, long writes) {}

  @Test
  void afterAnyCrashesAndRestoresExactlyTheDisksThatLostNothingAreCurrent() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<Image> images = new ArrayList<>(List.of(new Image(0, 0)));
      Image disk = images.get(0);
      long witness = 0;
      long acknowledged = 0;
      for (int start = 0; start < 50; start++) {
        disk = random.nextInt(3) == 0 ? images.get(random.nextInt(images.size())) : disk;
        DiskHeartbeats heartbeats = new DiskHeartbeats(disk.count(), 1);
        heartbeats.witnessHas(0, witness, 0);
        assertThat(heartbeats.isCurrent(0)).isEqualTo(witness > 0 && disk.writes() == acknowledged);
        if (random.nextBoolean()) {
          heartbeats.caughtUp();
        }
        for (int beats = random.nextInt(100); beats > 0; beats--) {
          OptionalLong count = heartbeats.beat(0);
          if (count.isPresent()) {
            disk = new Image(count.getAsLong(), ++acknowledged);
            images.add(disk);
            witness = count.getAsLong();
          }
        }
      }
    }
  }
}
