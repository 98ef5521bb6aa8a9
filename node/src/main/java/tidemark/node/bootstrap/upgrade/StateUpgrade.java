package tidemark.node.bootstrap.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import tidemark.core.log.VersionedFormat;
import tidemark.node.base.config.ConfigException;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * Upgrades the values in ZooKeeper. Their format is that of the set-up, which every role reads
 * first, and so that changes last.
 */
final class StateUpgrade {
  /** In order. Each is a class of its own in this package. */
  private static final List<StateStep> STEPS = List.of();

  private static final String SETUP = Znodes.SETUP;

  private final ZooKeeperSession zooKeeper;
  private final Optional<JsonNode> setup;

  StateUpgrade(ZooKeeperSession zooKeeper) throws Exception {
    this.zooKeeper = zooKeeper;
    zooKeeper.awaitConnection();
    setup = zooKeeper.read(SETUP, JsonNode.class);
    if (setup.isPresent()) {
      ConfigException.requireReadable(
          VersionedFormat.STATE, "the replicator's state", formatOf(setup.get()));
    }
  }

  /** Empty during an initial sync. */
  Optional<String> replicator() {
    return setup.map(found -> found.path("id").asText());
  }

  boolean isDue() {
    return setup.filter(found -> formatOf(found) < VersionedFormat.STATE.written()).isPresent();
  }

  /**
   * Runs the steps above the stored format. Without a set-up the format is unknown, and all steps
   * run.
   */
  void run() throws Exception {
    int stored = setup.map(StateUpgrade::formatOf).orElse(0);
    for (StateStep step : STEPS) {
      if (step.format() > stored) {
        step.run(zooKeeper);
      }
    }
    int written = VersionedFormat.STATE.written();
    rewrite(
        zooKeeper,
        SETUP,
        value -> ((ObjectNode) value).put("format", Math.max(written, formatOf(value))));
  }

  /** Changes a value by compare-and-set, if there is one. The function may change its argument. */
  static void rewrite(ZooKeeperSession zooKeeper, String path, UnaryOperator<JsonNode> change)
      throws Exception {
    while (true) {
      Optional<ZooKeeperSession.Versioned<JsonNode>> found =
          zooKeeper.versioned(path, JsonNode.class);
      if (found.isEmpty()) {
        return;
      }
      JsonNode changed = change.apply(found.get().value().deepCopy());
      if (changed.equals(found.get().value())
          || zooKeeper.replace(path, found.get().version(), changed).isPresent()) {
        return;
      }
    }
  }

  private static int formatOf(JsonNode setup) {
    return setup.path("format").asInt();
  }
}
