/**
 * The apply role: threads and connections around the core's {@link tidemark.core.apply.Worker}s.
 *
 * <p>Each channel has its own worker, but they share a few connections, the <em>lanes</em>. The
 * {@code ChannelScheduler} gives a free lane the channels that have work: many together when each
 * has little, since a commit costs as much as ten rows, and one alone when it has much. A channel
 * whose batch fails travels alone from then on, so that it holds up no other.
 *
 * <p>A large part can use all lanes: each fills one batch and passes the channel on before it
 * writes. The {@code CommitPipeline} keeps their commits in order, and {@code LargePartPriority}
 * lets it go first.
 */
package tidemark.node.role.apply;
