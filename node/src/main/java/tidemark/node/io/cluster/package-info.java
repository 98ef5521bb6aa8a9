/**
 * Who leads, through ZooKeeper; and the links between nodes.
 *
 * <p>Capture and the apply nodes each keep a {@link tidemark.node.io.cluster.NodeLink} to the gate.
 * A message is always the sender's whole current state, so a slow link holds no backlog and a new
 * link needs no history.
 *
 * <p>ZooKeeper settles who takes a role over, but a leader does not need it to go on: a {@code
 * LeaderElection} steps in only when the leader itself is silent. Leadership only keeps nodes from
 * getting in each other's way. What keeps a deposed node from doing harm is fencing, at the queues
 * and at the replica; and a head's lease, which runs from the time when its gate was last sure.
 */
package tidemark.node.io.cluster;
