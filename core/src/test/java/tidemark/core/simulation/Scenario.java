package tidemark.core.simulation;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tidemark.core.Fixtures;
import tidemark.core.capture.Capture;
import tidemark.core.gate.MaxSkew;

/**
 * The settings of one run. They lean towards the extremes, where the bugs are.
 *
 * @param switchesManifests each capture attempt decides anew whether to use them
 * @param records roughly how long the source's log is
 * @param faultMillis how long the source writes and faults happen
 */
record Scenario(
    Capture.Input subject,
    Capture.Settings capture,
    boolean switchesManifests,
    boolean redundantQueues,
    MaxSkew skew,
    int batchBytes,
    int lossPercent,
    int records,
    int faultMillis,
    boolean hugeValues) {
  static final int TABLES = 3;
  private static final int PLENTY = 1 << 28;

  static Scenario draw(World world) {
    int channels = world.between(1, 6);
    Map<Integer, List<Integer>> slices = new TreeMap<>();
    for (int table = 1; table <= TABLES; table++) {
      IntStream slice = IntStream.range(0, world.between(1, 3));
      slices.put(table, slice.mapToObj(i -> world.between(0, channels - 1)).toList());
    }
    Capture.Settings capture =
        new Capture.Settings(
            world.oneOf(1, 400, 1500, PLENTY),
            world.oneOf(1, 300, PLENTY),
            world.oneOf(1, 2000, PLENTY, PLENTY),
            world.oneOf(1, 1000, 5000, PLENTY, PLENTY),
            world.percent(65));
    List<MaxSkew> skews =
        List.of(
            MaxSkew.UNLIMITED,
            MaxSkew.UNLIMITED,
            MaxSkew.ofBytes(1),
            MaxSkew.ofMicros(0),
            MaxSkew.ofBytes(world.oneOf(500, 1 << 24)),
            MaxSkew.ofMicros(world.oneOf(5_000, 1_000_000)));
    return new Scenario(
        Fixtures.subject(channels, slices),
        capture,
        world.percent(30),
        world.percent(60),
        world.oneOf(skews),
        world.oneOf(1, 200, 4000, PLENTY),
        world.oneOf(0, 2, 20),
        world.oneOf(40, 120, 300),
        world.oneOf(500, 1500),
        world.percent(2));
  }

  int channels() {
    return subject.plan().channels();
  }
}
