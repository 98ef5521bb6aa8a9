/**
 * Fills a copy anew while the others go on: it was lost, added, or left behind by the queues.
 *
 * <p>In the gate's leader a {@code CopyBuilder} notices that, and keeps the queues from being
 * trimmed. A {@code CopyRebuild} then takes the rows from another copy of the shard ({@code
 * PeerSnapshot}) or, failing that, from the source.
 */
package tidemark.node.role.gate.rebuild;
