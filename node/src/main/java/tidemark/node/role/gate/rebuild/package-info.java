/**
 * Rebuilds a copy that was lost, added, or left behind by the queues, while the others keep
 * running.
 *
 * <p>The controller notices the need, and keeps the queues from being trimmed. A {@code
 * RebuildRunner} carries out its actions: a {@code CopyRebuild} takes the rows from another copy of
 * the shard ({@code PeerSnapshot}) or, failing that, from the source.
 */
package tidemark.node.role.gate.rebuild;
