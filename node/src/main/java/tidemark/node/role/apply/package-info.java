/**
 * The apply role: threads and connections around the core's {@link tidemark.core.apply.Worker}s.
 *
 * <p>Each {@code ApplyConnection} carries out the turns that the {@link
 * tidemark.core.versions.schedule.Scheduler} gives it: it reads its channels' frames, fills a
 * batch, and commits that.
 */
package tidemark.node.role.apply;
