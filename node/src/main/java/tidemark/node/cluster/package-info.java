/**
 * How nodes find each other and who leads, through ZooKeeper; and the links between them.
 *
 * <p>Capture and the apply nodes each keep one {@link tidemark.node.cluster.Link} to the gate. A
 * message is always the sender's whole current state, so a slow link holds no backlog and a new
 * link needs no history. Leadership only keeps nodes from getting in each other's way: what keeps a
 * deposed node from doing harm is fencing, at the queues and at the replica.
 */
package tidemark.node.cluster;
