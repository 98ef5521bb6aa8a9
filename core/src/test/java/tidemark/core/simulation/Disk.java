package tidemark.core.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/** Remembers how to take back the replica's asynchronous commits, as a crash may. */
final class Disk {
  private final Deque<List<Runnable>> unsynced = new ArrayDeque<>();

  void begin() {
    unsynced.add(new ArrayList<>());
  }

  <K, V> void put(Map<K, V> table, K key, V value) {
    V old = table.put(key, value);
    unsynced.getLast().add(old == null ? () -> table.remove(key) : () -> table.put(key, old));
  }

  <K, V> void remove(Map<K, V> table, K key) {
    V old = table.remove(key);
    unsynced.getLast().add(() -> table.put(key, old));
  }

  void sync() {
    unsynced.clear();
  }

  /** Loses any number of the latest commits. */
  void crash(World world) {
    for (int lost = world.between(0, unsynced.size()); lost > 0; lost--) {
      world.reach(Rare.ASYNCHRONOUS_COMMITS_LOST);
      List<Runnable> undo = unsynced.removeLast();
      for (int i = undo.size() - 1; i >= 0; i--) {
        undo.get(i).run();
      }
    }
    sync();
  }
}
