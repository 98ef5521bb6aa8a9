/**
 * What happens before the log is followed: checking both databases, choosing the plan, having the
 * rows that exist loaded, and storing the {@code Setup} that all nodes work from. The leader of
 * capture does it; start with {@code ClusterBootstrap}.
 *
 * <p>{@code tidemark resync --all} has it done again, in place: see {@code FullResync}.
 *
 * <p>{@code tidemark check} and {@code tidemark plan} take the same steps, and change nothing.
 */
package tidemark.node.bootstrap.setup;
