package tidemark.node.gate;

import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.Leadership;
import tidemark.node.config.Config;

/** What the keepers of one term as the gate's leader work with. */
record Term(Config config, Coordinator coordinator, Leadership leadership, Hub hub) {}
