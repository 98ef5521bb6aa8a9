/**
 * The apply role: threads and connections around the core's {@link tidemark.core.apply.Worker}s.
 *
 * <p>Each channel has its own worker, but the workers share a few {@code ApplyConnection}s. The
 * {@code ChannelScheduler} gives a free connection the channels that have work: many together when
 * each has little, since a commit costs as much as ten rows, and one alone when it has much. A
 * channel whose batch fails is then applied alone, so that it holds up no other.
 *
 * <p>A large part can use all connections: each fills one batch and passes the channel on before it
 * writes. The {@code CommitPipeline} keeps their commits in order, and {@code LargePartPriority}
 * lets that part go first.
 */
package tidemark.node.role.apply;
