/**
 * Decides who leads a role: the gate, or one partition of capture. The caller does the I/O, and
 * passes in the time of a monotonic clock in nanoseconds.
 *
 * <p>A record in ZooKeeper names the leader and its {@link Term}. The leader sends two kinds of
 * heartbeat: it writes to that record, and it sends messages directly to every other candidate. A
 * {@link Candidate} takes over, by a compare-and-set on the record, once both kinds have stopped.
 * If only one kind stops, the fault lies with ZooKeeper or with the network between two nodes, and
 * says nothing about the leader.
 *
 * <p>A leader that is frozen or cut off does not learn that it has been replaced. So it keeps a
 * {@link LeaderLease}, which tells until when it was certainly the leader.
 */
package tidemark.core.election;
