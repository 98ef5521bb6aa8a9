/**
 * Rebuilds a copy that was lost, added, or left behind by the queues, while the others keep
 * running.
 *
 * <p>In the gate's leader a {@code CopyBuilder} notices the need, and keeps the queues from being
 * trimmed. A {@code CopyRebuild} then takes the rows from another copy of the shard ({@code
 * PeerSnapshot}) or, failing that, from the source.
 */
package tidemark.node.role.gate.rebuild;
