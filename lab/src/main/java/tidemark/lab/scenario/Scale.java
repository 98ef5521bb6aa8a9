package tidemark.lab.scenario;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import tidemark.lab.workload.Batch;
import tidemark.lab.workload.Workload;

/**
 * How large a scenario is.
 *
 * @param stretch a factor on how long a stall lasts
 */
record Scale(Size size, double rate, double stretch, Tables tables) {
  private static final int FULL_CORES = 16;
  private static final long FULL_MEMORY_BYTES = 30L << 30;

  enum Size {
    FULL,
    SMALL
  }

  /** The workload: the few tables of {@code bank}, or the hundreds of {@code core}. */
  enum Tables {
    BANK,
    CORE
  }

  static Scale of(Size size) {
    return new Scale(size, size == Size.FULL ? 25_000 : 500, 1, Tables.BANK);
  }

  static Size fittingThisMachine() {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    boolean big =
        Runtime.getRuntime().availableProcessors() >= FULL_CORES && memory >= FULL_MEMORY_BYTES;
    return big ? Size.FULL : Size.SMALL;
  }

  <T> T pick(T full, T small) {
    return size == Size.FULL ? full : small;
  }

  Duration seconds(int full, int small) {
    return Duration.ofSeconds(pick(full, small));
  }

  int channels() {
    return pick(40, 6);
  }

  int accounts() {
    return pick(1_000_000, 10_000);
  }

  Duration warmUp() {
    return seconds(15, 2);
  }

  /** The least time for which a lost machine stays away: longer than a lease. */
  Duration outage() {
    return seconds(10, 4);
  }

  Duration stall() {
    return Duration.ofMillis((long) (pick(30_000, 3_000) * stretch));
  }

  /** The nightly batch. Even the small one is more than capture holds back in memory. */
  Batch batch() {
    return batch(pick(5_000_000, 400_000), 0, pick(5, 1), Batch.Outcome.COMMIT);
  }

  /** A batch that begins {@code delay} seconds after the warm-up. */
  Batch batch(long rows, long rolledBackRows, int delay, Batch.Outcome outcome) {
    return new Batch(
        "statements",
        "accounts",
        rows,
        Math.min(rows / 2, pick(10_000, 500)),
        rolledBackRows,
        Workload.load("batch").batches().get(0).mix(),
        pick(12, 3),
        (double) warmUp().toSeconds() + delay,
        pick(20, 10),
        outcome);
  }
}
