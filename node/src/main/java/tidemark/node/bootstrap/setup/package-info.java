/**
 * What happens before the WAL is followed: checking both databases, choosing the routing plan,
 * running the initial sync, and storing the {@code Setup} that all nodes work from. The capture
 * leader does this; start with {@code ClusterBootstrap}.
 *
 * <p>{@code tidemark resync --all} repeats it in place: see {@code FullResync}.
 *
 * <p>{@code tidemark check} and {@code tidemark plan} take the same steps, but change nothing.
 */
package tidemark.node.bootstrap.setup;
