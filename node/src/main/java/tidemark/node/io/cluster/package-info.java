/**
 * Leader election through ZooKeeper, and the links between nodes.
 *
 * <p>Capture and the apply nodes each keep a {@link tidemark.node.io.cluster.NodeLink} to the gate.
 * A message is always the sender's whole current state, so a slow link holds no backlog and a new
 * link needs no history.
 *
 * <p>ZooKeeper decides who takes over a role, but a leader can continue without it: a {@code
 * LeaderElection} takes over only when the leader itself is silent. Leadership only keeps nodes
 * from getting in each other's way. A deposed node is kept from doing harm by fencing, at the
 * queues and at the replica, and by a head's lease, which runs from the last time that its gate was
 * certainly the leader.
 */
package tidemark.node.io.cluster;
