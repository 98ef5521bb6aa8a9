/**
 * Turns a replica into an ordinary writable database.
 *
 * <p>A promotion first lets the replicator finish what it can ({@link
 * tidemark.node.command.promote.ReplicationDrain}). From then on it needs only the site's own
 * servers: it fences them, decides on the final LSN from what they hold, takes back what lies
 * above, and writes into each a list of SQL steps, which it then runs. Every one of these stages
 * leaves its result in the servers, in the transaction that makes it, so a promotion that is
 * repeated goes on where the last one stopped. Start with {@link
 * tidemark.node.command.promote.Promotion}.
 *
 * <p>What the log does not carry has to be on the replica beforehand. {@link
 * tidemark.node.io.definitions.DefinitionWatch} keeps readings of the source's definitions there,
 * and {@link tidemark.node.io.sequence.SequenceWatch} one of its sequences.
 */
package tidemark.node.command.promote;
