package tidemark.node.role.apply.write;

import java.util.function.Supplier;
import tidemark.core.capture.Admissions;
import tidemark.node.base.config.Config;
import tidemark.node.base.task.Signal;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.LiveConfig;
import tidemark.node.io.queue.LedgerClient;

/** What all assignments of a node share; {@code progressed} wakes the node's link to the gate. */
public record ApplyResources(
    LiveConfig live,
    Setup setup,
    Supplier<Admissions> admissions,
    LedgerClient ledgers,
    Signal progressed) {
  public Config config() {
    return live.get();
  }
}
