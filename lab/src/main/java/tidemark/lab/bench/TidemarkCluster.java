package tidemark.lab.bench;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.ResourceUsage;
import tidemark.node.base.config.Config;
import tidemark.node.base.security.CertificateFolder;
import tidemark.node.base.security.TlsIdentity;
import tidemark.node.status.PauseClient;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;
import tidemark.node.status.StatusReport;

/** Tidemark as one of the bench's replicators. */
final class TidemarkCluster implements Replicator {
  private final LocalCluster cluster;
  private Config config;

  TidemarkCluster(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** {@code run} has certificates of its own, and a new port at each start. */
  private synchronized Config config() {
    if (config == null) {
      config = cluster.runningConfig();
      config
          .tls()
          .map(CertificateFolder::new)
          .ifPresent(folder -> TlsIdentity.assume(folder, folder.forCommand(config.members())));
    }
    return config;
  }

  private synchronized void findAgain() {
    config = config == null ? null : cluster.runningConfig();
  }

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

  @Override
  public void crashCapture() {
    List<ChildProcess> captures = cluster.nodesWith("capture");
    (captures.size() == 1 ? captures.get(0) : cluster.node(status().orElseThrow().capture()))
        .restart();
  }

  private Optional<Status> status() {
    return report().map(StatusReport::status);
  }

  @Override
  public Map<String, Long> processes() {
    return cluster.nodes().stream()
        .collect(Collectors.toMap(ChildProcess::name, ChildProcess::pid));
  }

  @Override
  public Optional<StatusReport> report() {
    try {
      Optional<StatusReport> report = StatusClient.askGates(config());
      if (report.isEmpty()) {
        findAgain();
      }
      return report;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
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
            List<Status.Channel> channels = status().map(Status::channels).orElse(List.of());
            return !channels.isEmpty()
                && channels.stream()
                    .allMatch(
                        each ->
                            each.watermarkLsn() != null
                                && Lsn.parse(each.watermarkLsn()).covers(lsn));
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
      findAgain();
      request.send(config());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void requireHealthy() {
    cluster.nodes().forEach(ChildProcess::requireAlive);
  }

  String captureLogs() {
    return cluster.nodesWith("capture").stream()
        .map(ChildProcess::log)
        .collect(Collectors.joining());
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
