package tidemark.node.gate;

import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.Leadership;
import tidemark.node.config.Config;
import tidemark.node.queue.Ledgers;

/** What the keepers of one term as the gate's leader work with. */
record Term(
    Config config, Coordinator coordinator, Ledgers ledgers, Leadership leadership, Hub hub) {}
