package tidemark.node.io.cluster;

import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;
import tidemark.node.base.config.Topology;

/**
 * The {@link Topology} in ZooKeeper. A command first proposes one, and every running node answers
 * whether it could work with it. Then the command stores it, and each says when it has taken it up.
 */
public record TopologyRecords(ZooKeeperSession zooKeeper) {
  /**
   * What a node says.
   *
   * @param version of the topology that it goes by
   * @param proposal the version of the last proposal that it has tried, with these {@code problems}
   */
  public record Answer(long version, long proposal, List<Problem> problems) {
    public static final Answer NONE = new Answer(0, 0, List.of());
  }

  /**
   * A topology for the nodes to try.
   *
   * @param joining the nodes that are to try all their logins. The others then try those that they
   *     use, which shows the databases that are down. With none, each tries its new logins.
   */
  public record Proposal(Topology topology, List<String> joining) {
    public long version() {
      return topology.version();
    }
  }

  public Topology read() throws Exception {
    return zooKeeper.read(Znodes.TOPOLOGY, Topology.class).orElse(Topology.AS_CONFIGURED);
  }

  /** The value may be a moment old. */
  public Topology glance() throws Exception {
    return zooKeeper.readStale(Znodes.TOPOLOGY, Topology.class).orElse(Topology.AS_CONFIGURED);
  }

  /** Returns false if the stored one is not of the expected version. */
  public boolean replace(long expected, Topology next) throws Exception {
    ZooKeeperSession.Versioned<Topology> stored =
        zooKeeper.readOrCreate(Znodes.TOPOLOGY, Topology.AS_CONFIGURED, Topology.class);
    return stored.value().version() == expected
        && zooKeeper.replace(Znodes.TOPOLOGY, stored.version(), next).isPresent();
  }

  /**
   * Until there is a record, the gate says what its file had, for the first change to start from.
   */
  public void describeGate(Leadership gate, Config config) throws Exception {
    gate.write(Znodes.TOPOLOGY_OF_GATE, Topology.unversioned(config));
  }

  public Optional<Topology> ofTheGate() throws Exception {
    return zooKeeper.read(Znodes.TOPOLOGY_OF_GATE, Topology.class);
  }

  public void propose(Proposal next) throws Exception {
    zooKeeper.write(Znodes.TOPOLOGY_PROPOSAL, next);
  }

  public void withdraw() throws Exception {
    zooKeeper.delete(Znodes.TOPOLOGY_PROPOSAL);
  }

  public Optional<Proposal> proposal() throws Exception {
    return zooKeeper.readStale(Znodes.TOPOLOGY_PROPOSAL, Proposal.class);
  }

  /** What the gate has recorded of a site must not pass to a later one of the same name. */
  public void forgetSite(Site site) throws Exception {
    for (String prefix : Znodes.OF_A_SITE) {
      zooKeeper.delete(Znodes.ofSite(prefix, site.name()));
    }
    for (Copy copy : site.copies()) {
      zooKeeper.delete(Znodes.ofSite(Znodes.CUTOFFS, copy.name()));
    }
  }

  public void answer(String node, Answer answer) throws Exception {
    zooKeeper.write(Znodes.TOPOLOGY_ANSWERS + LiveNodes.znodeOf(node), answer);
  }

  public Answer answerOf(String node) throws Exception {
    return zooKeeper
        .readStale(Znodes.TOPOLOGY_ANSWERS + LiveNodes.znodeOf(node), Answer.class)
        .orElse(Answer.NONE);
  }
}
