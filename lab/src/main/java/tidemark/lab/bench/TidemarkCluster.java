package tidemark.lab.bench;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.ResourceUsage;
import tidemark.node.base.config.Config;
import tidemark.node.status.PauseClient;

/** Tidemark as one of the bench's replicators. */
record TidemarkCluster(LocalCluster cluster) implements Replicator {
  @Override
  public void stopCapture() {
    for (ChildProcess node : cluster.nodesWith("capture")) {
      node.usage();
      node.stop();
    }
  }

  @Override
  public void startCapture() {
    cluster.nodesWith("capture").forEach(ChildProcess::restart);
  }

  /**
   * As {@code tidemark pause} and {@code resume}, without the time that their JVM takes to start.
   */
  @Override
  public Optional<Applying> applying() {
    return Optional.of(
        new Applying() {
          @Override
          public void stop() {
            ask(PauseClient::pause);
          }

          @Override
          public boolean hasReceived(Lsn lsn) {
            List<String> watermarks =
                cluster.status().path("channels").findValuesAsText("watermark_lsn");
            return !watermarks.isEmpty()
                && watermarks.stream().allMatch(watermark -> Lsn.parse(watermark).covers(lsn));
          }

          @Override
          public void start() {
            ask(PauseClient::resume);
          }
        });
  }

  private interface Request {
    void send(Config config) throws InterruptedException;
  }

  private void ask(Request request) {
    try {
      request.send(cluster.config());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void requireHealthy() {
    cluster.nodes().forEach(ChildProcess::requireAlive);
  }

  @Override
  public String logTails() {
    return cluster.logTails();
  }

  @Override
  public Map<String, ResourceUsage> usageByRole() {
    return cluster.usageByRole();
  }

  @Override
  public void close() {
    cluster.close();
  }
}
