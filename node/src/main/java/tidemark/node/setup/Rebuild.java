package tidemark.node.setup;

import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.node.cluster.Leadership;
import tidemark.node.config.Config;
import tidemark.node.config.Copy;
import tidemark.node.postgres.Database;
import tidemark.node.replica.Installation;
import tidemark.node.replica.Loader;
import tidemark.node.replica.PeerSnapshot;
import tidemark.node.replica.Replica;
import tidemark.node.task.Scope;

/** Builds a copy from a peer that holds the same shard and goes on applying meanwhile. */
public final class Rebuild {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuild.class);
  private static final int CONNECTIONS = 4;

  private final Config config;
  private final Setup setup;
  private final Copy copy;

  public Rebuild(Config config, Setup setup, Copy copy) {
    this.config = config;
    this.setup = setup;
    this.copy = copy;
  }

  /**
   * Gives an empty database the tables, without rows or an LSN. A head that has no other copy to
   * ask is then refused with an error to retry on, and not told that there is no such table.
   */
  public void holdPlace(Scope scope) throws Exception {
    Installation target =
        new Installation(new Database("replica", copy.uri()).open(scope, "setup"));
    if (target.stored().isEmpty() && target.problems(config.apply().connections()).isEmpty()) {
      Installation.Stored attempt = target.beginCopy(setup.id(), copy, Optional.empty());
      new Loader(scope, copy, attempt.attempt()).create(setup.catalog());
    }
  }

  /** The caller sees to it that the queues keep the frames beyond the peer's cursors. */
  public void from(Scope scope, Copy peer, Leadership leadership) throws Exception {
    Database database = new Database("replica", copy.uri());
    Installation target = new Installation(database.open(scope, "setup"));
    Optional<Installation.Stored> found = target.stored();
    List<Problem> problems = target.problems(config.apply().connections());
    if (!problems.isEmpty()) {
      throw new ProblemException(problems);
    }
    PeerSnapshot snapshot = new PeerSnapshot(scope, new Replica(config, peer, setup.queues()));
    leadership.confirm();
    LOG.info("building copy {} from {}", copy.name(), peer.name());
    Installation.Stored attempt = target.beginCopy(snapshot.stored().id(), copy, found);
    Loader loader = new Loader(scope, copy, attempt.attempt());
    loader.create(setup.catalog());
    scope.runAll("rebuild", CONNECTIONS, snapshot.copyInto(loader, setup.catalog()));
    scope.runAll("index", CONNECTIONS, loader.indexTasks(setup.catalog()));
    snapshot.attach(target, attempt);
    LOG.info("copy {} is built", copy.name());
  }
}
