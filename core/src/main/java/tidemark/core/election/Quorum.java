package tidemark.core.election;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The ZooKeeper servers, by their nodes' names, and which changes of them are safe.
 *
 * <p>Each server takes up a change by itself, so both lists are in use for a while. If one server
 * is added or removed, any majority of one list shares a server with any majority of the other. If
 * one is replaced that is not so, but a server ignores those that are not in its own list. The new
 * one therefore catches up, and counts, only once a majority of the old list has left that.
 */
public record Quorum(List<String> names) {
  /** A session's id begins with its server's, in one signed byte. */
  private static final int HIGHEST_ID = 127;

  /** Why a running cluster cannot make a change. */
  public enum Obstacle {
    /** More than one server comes, or more than one goes. */
    SEVERAL_AT_ONCE,
    /** A server without peers takes part in no election. */
    SINGLE_SERVER,
    /** The new server would pass for another. */
    SAME_ID,
    /** The healthy servers that stay are no majority of the new list. */
    NO_MAJORITY
  }

  /** An id follows from the name, and not from its place in the list, so it outlasts a change. */
  public Map<String, Integer> ids() {
    Map<String, Integer> ids = new HashMap<>();
    for (String name : names) {
      int id = Math.floorMod(name.hashCode(), HIGHEST_ID) + 1;
      while (ids.containsValue(id)) {
        id = id % HIGHEST_ID + 1;
      }
      ids.put(name, id);
    }
    return ids;
  }

  /** {@code healthy} are the nodes that are up and have caught up. */
  public Optional<Obstacle> obstacleTo(Quorum next, Set<String> healthy) {
    List<String> staying = names.stream().filter(next.names::contains).toList();
    Map<String, Integer> before = ids();
    Map<String, Integer> after = next.ids();
    if (equals(next)) {
      return Optional.empty();
    } else if (staying.size() + 1 < Math.max(names.size(), next.names.size())) {
      return Optional.of(Obstacle.SEVERAL_AT_ONCE);
    } else if (Math.min(names.size(), next.names.size()) < 2) {
      return Optional.of(Obstacle.SINGLE_SERVER);
    } else if (next.names.stream()
        .anyMatch(
            name ->
                before.containsKey(name)
                    ? !before.get(name).equals(after.get(name))
                    : before.containsValue(after.get(name)))) {
      return Optional.of(Obstacle.SAME_ID);
    } else if (staying.stream().filter(healthy::contains).count() <= next.names.size() / 2) {
      return Optional.of(Obstacle.NO_MAJORITY);
    }
    return Optional.empty();
  }
}
