/**
 * Decides what is written to a site of real tables, where one transaction on the replica holds all
 * channels' parts up to one LSN, and its commit publishes that LSN.
 *
 * <p>That transaction is a <em>batch</em>, and the connection that owns it is the <em>leader</em>.
 * A batch is written in one or more {@link tidemark.core.tables.Job}s, so a source's transaction of
 * any size takes bounded memory. Each channel has its {@link tidemark.core.apply.Worker}, as in the
 * other layout, which folds the channel's share of a job to one change for each key. A key belongs
 * to one channel, so the shares can be folded and written side by side.
 *
 * <p>The {@link tidemark.core.tables.BatchPlanner} chooses where jobs and batches end. It assumes
 * that every job that it has returned is written, in order. After a failure the caller rolls back,
 * and makes a new planner from the positions on the replica. {@link
 * tidemark.core.tables.BatchBounds} carries over what the failure has taught.
 */
package tidemark.core.tables;
