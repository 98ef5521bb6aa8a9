package tidemark.node.role.gate.state;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.ElectionId;
import tidemark.node.io.cluster.Leadership;

/**
 * Finds the LSN that a server must reach before it may answer readers (rule 7 in ARCHITECTURE.md).
 *
 * <p>All that was ever published lies at or below the true gate. But the watermarks that we have
 * may be from a capture that has been replaced, and so be too low. ZooKeeper says which capture
 * attempts are the latest, and only a gate computed from their watermarks counts.
 */
public final class RecoveryTarget {
  private final WatermarkTracker watermarks;
  private volatile Optional<List<Long>> epochs = Optional.empty();

  /** ZooKeeper is asked on a thread of its own, so that publishing never waits for it. */
  public RecoveryTarget(Scope scope, WatermarkTracker watermarks, Leadership leadership) {
    this.watermarks = watermarks;
    scope.spawnWithRetry(
        new Retry("confirming the gate"),
        unused -> {
          List<ElectionId> captures =
              IntStream.range(0, watermarks.captures())
                  .mapToObj(share -> new ElectionId(NodeConfig.Role.CAPTURE, share))
                  .toList();
          epochs = Optional.of(leadership.latestEpochs(captures));
        });
  }

  public Optional<TimedLsn> gate() {
    return epochs.flatMap(watermarks::gateAsOf);
  }

  /** The same for one site. One that waits for closed tables has published nothing beyond them. */
  public Optional<TimedLsn> gateOf(Site site) {
    return gate().map(gate -> watermarks.heldAt(site).map(gate::min).orElse(gate));
  }
}
