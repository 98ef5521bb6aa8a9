package tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntMapTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 8, 60, 1000})
  void itBehavesAsAHashMap(int distinctKeys) {
    Random random = new Random(distinctKeys);
    int[] keys = random.ints(distinctKeys).toArray();
    keys[0] = 0;
    IntMap<Integer> map = new IntMap<>();
    Map<Integer, Integer> expected = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      int key = keys[random.nextInt(keys.length)];
      assertThat(map.get(key)).isEqualTo(expected.get(key));
      if (random.nextBoolean()) {
        map.put(key, step);
        expected.put(key, step);
      } else {
        map.remove(key);
        expected.remove(key);
      }
    }
    assertThat(map.size()).isEqualTo(expected.size());
    assertThat(map.values()).containsExactlyInAnyOrderElementsOf(expected.values());
  }
}
