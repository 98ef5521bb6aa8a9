/**
 * Clients of the systems around a node: the source, the queues, the replica, and the other nodes.
 */
package tidemark.node.io;
