package tidemark.node.setup;

import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Plan;
import tidemark.core.routing.Planner;
import tidemark.node.Json;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.Leadership;
import tidemark.node.cluster.Notes;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigException;
import tidemark.node.postgres.Database;
import tidemark.node.replica.Installation;
import tidemark.node.replica.Loader;
import tidemark.node.source.Source;
import tidemark.node.task.Scope;

/** Gets from whatever state the cluster is found in to a stored {@link Setup}. */
public final class Preparation {
  private static final Logger LOG = LoggerFactory.getLogger(Preparation.class);

  private final Config config;
  private final Source source;
  private final Database replica;
  private final Notes notes;

  public Preparation(Config config, Source source, Notes notes) {
    this.config = config;
    this.source = source;
    this.notes = notes;
    replica = new Database("replica", config.replica());
  }

  static Planner planner(Config config) {
    return new Planner(config.channels().orElse(Config.DEFAULT_CHANNELS), config.plan());
  }

  public Setup prepare(Scope parent, Coordinator coordinator, Leadership leadership)
      throws Exception {
    Optional<Setup> known = coordinator.read(Setup.PATH, Setup.class);
    if (known.isPresent()) {
      List<Problem> conflicts = known.get().conflictsWith(config);
      if (!conflicts.isEmpty()) {
        throw new ConfigException(conflicts);
      }
      return known.get();
    }
    List<Problem> outages = Preflight.check(config, true);
    if (!outages.isEmpty()) {
      throw new ProblemException(outages);
    }
    try (Scope scope = parent.own(new Scope())) {
      Installation installation = new Installation(replica.open(scope, "setup"));
      Optional<Installation.Stored> whole =
          installation.stored().filter(s -> s.setup().isPresent());
      Setup setup =
          whole.isPresent() ? adopt(scope, installation, whole.get()) : copy(scope, installation);
      leadership.create(Setup.PATH, setup);
      return setup;
    }
  }

  private Setup copy(Scope scope, Installation installation) throws Exception {
    byte[] random = new byte[6];
    new SecureRandom().nextBytes(random);
    Installation.Stored attempt = installation.beginCopy(HexFormat.of().formatHex(random));
    notes.obstacle("creating the slot, which waits for the source's open transactions to end");
    LOG.info("creating a replication slot on {}", config.source());
    Source.Snapshot snapshot = source.snapshot(scope, attempt.id(), attempt.attempt());
    new InitialCopy(snapshot, new Loader(scope, replica, attempt.attempt()), notes).run(scope);
    Plan plan = planner(config).plan(snapshot.catalog().tables(), snapshot.lsn());
    Setup copied =
        new Setup(Setup.FORMAT, snapshot.slot(), snapshot.catalog(), List.of(plan), 0, Lsn.ZERO);
    return attach(installation, attempt, copied.withNewQueues(snapshot.lsn()));
  }

  /** The replica is whole but the queues are gone. The source still has what they held. */
  private Setup adopt(Scope scope, Installation installation, Installation.Stored stored)
      throws Exception {
    if (installation.isBeingFed()) {
      throw Reservation.refusal(config.replica());
    }
    Setup earlier = Json.read(stored.setup().orElseThrow(), Setup.class);
    Lsn released = source.released(scope, earlier.slot());
    Lsn consistent = installation.consistent().orElseThrow();
    if (!consistent.covers(released)) {
      throw new ProblemException(
          "the queues are gone, and held changes that the replica has not",
          "The replica is at %s, but the source has released its log up to %s."
              .formatted(consistent, released),
          "Bring the queue and coordination nodes' folders back, or run \"tidemark destroy\" and"
              + " start again with an empty replica.");
    }
    LOG.info("found a replica at {} but no queues; rebuilding them from the source", consistent);
    return attach(installation, stored, earlier.withNewQueues(released));
  }

  private static Setup attach(Installation installation, Installation.Stored stored, Setup setup)
      throws SQLException {
    installation.attach(stored, Json.write(setup), setup.queues(), setup.channels(), setup.start());
    return setup;
  }
}
