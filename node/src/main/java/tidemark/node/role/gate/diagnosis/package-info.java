/**
 * Works out how far behind each site is, and what it is waiting for.
 *
 * <p>It runs in the gate's leader, and only reads: what the gate knows anyway, and what an {@code
 * UpstreamPoller} asks of the source and of ZooKeeper, and a {@code ReaderProbe} of each site.
 * {@code StatusBuilder} builds a status from that, with the {@code LagEstimator} and the {@code
 * BottleneckFinder} of each site. {@code tidemark.node.status} shows it.
 */
package tidemark.node.role.gate.diagnosis;
