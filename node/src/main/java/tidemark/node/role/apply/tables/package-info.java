/**
 * Applies all channels to a site of real tables, as {@link tidemark.core.tables} decides.
 *
 * <p>The {@code BatchLoop} gives the planner frames from each channel's {@code FrameSource}, has
 * its jobs encoded, and writes them on the {@code Leader}, whose commit publishes. In a backlog
 * other threads prepare the next job meanwhile.
 *
 * <p>A {@code Depositor} then brings that job into the server while the leader writes. Each large
 * transaction that is written while it is open has an {@code EarlyLeader}.
 */
package tidemark.node.role.apply.tables;
