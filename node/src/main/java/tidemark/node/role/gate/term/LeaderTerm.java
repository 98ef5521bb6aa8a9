package tidemark.node.role.gate.term;

import tidemark.node.base.config.Config;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.LedgerClient;

/** What the gate's threads work with during one term as its leader. */
public record LeaderTerm(
    Config config,
    Setup setup,
    ZooKeeperSession zooKeeper,
    LedgerClient ledgers,
    Leadership leadership,
    ControllerDriver controller) {}
