/**
 * Rebuilds a copy that was lost, added, or left behind by the queues, while the others keep
 * running.
 *
 * <p>The controller notices the need, and keeps the queues from being trimmed. A {@code
 * RebuildRunner} carries out its actions: a {@code CopyRebuild} takes the rows from another copy of
 * the shard ({@code PeerSnapshot}) or, failing that, from the source.
 *
 * <p>A copy that is filled from the source answers nothing below the LSN of its snapshot. One that
 * has data is overwritten only if the source's history vouches for what has fed it ({@code
 * Admissions}) and for what it has published ({@code Receipt}), or an operator says so.
 */
package tidemark.node.role.gate.rebuild;
