/**
 * Applies to a copy of row versions. Each channel commits by itself, and the gate publishes the
 * lowest LSN that all have reached.
 *
 * <p>Start with {@code ChannelWorkers}. Each {@code ApplyConnection} carries out the turns that the
 * core's {@code Scheduler} gives it: it reads its channels' frames, fills a batch, and commits that
 * on its {@code ApplySession}. A {@code BatchScript} writes the rows and the channels' positions
 * together. The rows' statements are in {@code io.replica.versions.write}.
 */
package tidemark.node.role.apply.versions;
