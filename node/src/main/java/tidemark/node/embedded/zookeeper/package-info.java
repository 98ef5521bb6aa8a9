/**
 * The coordination role: a ZooKeeper server in this process.
 *
 * <p>ZooKeeper takes a member's disk at its word. A {@code RecoveringQuorumPeer} does not, since a
 * disk may have been replaced or rolled back: see {@code journal/old-disks.md}.
 */
package tidemark.node.embedded.zookeeper;
