package tidemark.node.bootstrap.setup;

import java.util.Optional;
import tidemark.core.controller.Pause;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.ZooKeeperSession;

/** The operator's pause in ZooKeeper. It is written as JSON, so {@code hold} is null for none. */
public record StoredPause(Pause hold) {
  private static final String PATH = "/pause";

  public static Optional<Pause> read(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, StoredPause.class).map(StoredPause::hold);
  }

  public static void write(Leadership leadership, Optional<Pause> pause) throws Exception {
    leadership.write(PATH, new StoredPause(pause.orElse(null)));
  }
}
