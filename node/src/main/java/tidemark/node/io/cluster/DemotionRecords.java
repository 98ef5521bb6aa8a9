package tidemark.node.io.cluster;

import tidemark.core.election.Demotions;
import tidemark.core.election.NodeComparison;

/** What the gate and the nodes exchange through ZooKeeper for a {@link NodeComparison}. */
public record DemotionRecords(ZooKeeperSession zooKeeper) {
  /** The answer may be stale. */
  public Demotions read() throws Exception {
    return zooKeeper.readStale(Znodes.DEMOTIONS, Demotions.class).orElse(Demotions.NONE);
  }

  public void write(Leadership gate, Demotions demotions) throws Exception {
    gate.write(Znodes.DEMOTIONS, demotions);
  }

  public NodeComparison.Report reportOf(String node) throws Exception {
    return zooKeeper
        .readStale(path(node), NodeComparison.Report.class)
        .orElse(NodeComparison.Report.EMPTY);
  }

  public void report(String node, NodeComparison.Report report) throws Exception {
    zooKeeper.write(path(node), report);
  }

  private static String path(String node) {
    return Znodes.RESPONSE_TIMES + LiveNodes.znodeOf(node);
  }
}
