/**
 * Decides which channels each apply connection writes next.
 *
 * <p>Each channel has its own worker, but the workers share a few connections. A <em>turn</em> is
 * one transaction of one connection. The {@link tidemark.core.versions.schedule.Scheduler} puts
 * many channels into a turn when each has little work, since a commit costs as much as ten rows,
 * and one alone when it has much. A channel whose batch fails is then applied alone, so that it
 * holds up no other.
 *
 * <p>A connection has to plan each table that it writes, and pays for a statement however few rows
 * that has. So with many tables the channels are divided into groups, each with its own tables and
 * connections, and a group uses one connection until it falls behind.
 *
 * <p>A large part can use many connections: each fills one batch and passes the channel on before
 * it writes. They commit in order.
 */
package tidemark.core.versions.schedule;
