/**
 * The coordination role: a ZooKeeper server in this process.
 *
 * <p>ZooKeeper trusts whatever is on a server's disk. A {@code RecoveringQuorumPeer} does not,
 * since a disk may have been replaced or rolled back: see {@code journal/old-disks.md}.
 */
package tidemark.node.embedded.zookeeper;
