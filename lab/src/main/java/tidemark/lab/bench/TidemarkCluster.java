package tidemark.lab.bench;

import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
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

  /** Its apply nodes are ended, so they must have no other role. */
  @Override
  public Optional<Applying> applying() {
    return Optional.of(
        new Applying() {
          @Override
          public void stop() {
            for (Child node : cluster.nodesWith("apply")) {
              node.usage();
              node.stop();
            }
          }

          @Override
          public boolean hasReceived(Lsn lsn) {
            return Lsn.parse(cluster.status().path("gate_lsn").asText("0/0")).covers(lsn);
          }

          @Override
          public void start() {
            cluster.nodesWith("apply").forEach(Child::restart);
          }
        });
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
