package tidemark.node.role.gate.publish;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import tidemark.node.base.config.Copy;

/** Which servers have the addresses of a site's copies. The gate and the head may reach others. */
public final class CopyServers {
  private final Map<String, ServerIdentity> foundByGate = new ConcurrentHashMap<>();
  private final Map<String, Long> startsFoundByHead = new ConcurrentHashMap<>();

  void foundByGate(Copy copy, ServerIdentity server) {
    foundByGate.put(copy.uri().location(), server);
  }

  void foundByHead(Copy copy, long startedMicros) {
    startsFoundByHead.put(copy.uri().location(), startedMicros);
  }

  void forgetHead() {
    startsFoundByHead.clear();
  }

  /**
   * The {@linkplain ServerIdentity#key keys} of the servers that the head asks, by location. One
   * that is on record stays there until the head has reached its successor.
   */
  Map<String, String> askedByHead(Map<String, String> recorded) {
    Map<String, String> asked = new TreeMap<>(recorded);
    foundByGate.forEach(
        (location, server) -> {
          if (!asked.containsKey(location)
              || startsFoundByHead.getOrDefault(location, 0L) == server.startedMicros()) {
            asked.put(location, server.key());
          }
        });
    return asked;
  }
}
