package tidemark.lab.bench;

import java.util.Map;
import tidemark.lab.rig.Child;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Usage;

/** Tidemark as one of the bench's replicators. */
record TidemarkCluster(LocalCluster cluster) implements Replicator {
  @Override
  public void stopCapture() {
    for (Child node : cluster.nodesWith("capture")) {
      node.usage();
      node.stop();
    }
  }

  @Override
  public void startCapture() {
    cluster.nodesWith("capture").forEach(Child::restart);
  }

  @Override
  public void requireHealthy() {
    cluster.nodes().forEach(Child::requireAlive);
  }

  @Override
  public String logTails() {
    return cluster.logTails();
  }

  @Override
  public Map<String, Usage> usageByRole() {
    return cluster.usageByRole();
  }

  @Override
  public void close() {
    cluster.close();
  }
}
