package tidemark.core.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A server's tables. It can take back asynchronous commits, as a crash may, and be backed up. */
final class Disk {
  /** All tables at one instant. It fits any disk whose tables were created in the same order. */
  record Image(List<Map<Object, Object>> tables) {}

  private final List<Map<Object, Object>> tables = new ArrayList<>();
  private final Deque<List<Runnable>> unsynced = new ArrayDeque<>();

  /** Its keys and values must be immutable. */
  @SuppressWarnings("unchecked")
  <K, V> Map<K, V> createTable() {
    Map<K, V> table = new LinkedHashMap<>();
    tables.add((Map<Object, Object>) table);
    return table;
  }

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

  Image image() {
    return new Image(tables.stream().<Map<Object, Object>>map(LinkedHashMap::new).toList());
  }

  void restore(Image image) {
    erase();
    for (int i = 0; i < tables.size(); i++) {
      tables.get(i).putAll(image.tables().get(i));
    }
  }

  void erase() {
    tables.forEach(Map::clear);
    sync();
  }
}
