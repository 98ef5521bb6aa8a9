/**
 * Turns a replica into an ordinary writable database.
 *
 * <p>A promotion first lets the replicator apply what it can ({@link
 * tidemark.node.command.promote.ReplicationDrain}). From then on it needs only the site's own
 * servers: it fences them, chooses the final LSN from what they hold, undoes the changes above it,
 * and stores in each server a list of SQL steps, which it then runs. Before those, a sharded site
 * is gathered into one of its shards ({@link tidemark.node.command.promote.Gathering}). Each of
 * these stages records its result in the servers, in the transaction that produces it, so a
 * repeated promotion resumes where the last one stopped ({@link
 * tidemark.core.promotion.PromotionMachine}). Start with {@link
 * tidemark.node.command.promote.Promotion}.
 *
 * <p>What logical decoding does not carry has to be on the replica beforehand. {@link
 * tidemark.node.io.definitions.DefinitionWatch} keeps readings of the source's definitions there,
 * and {@link tidemark.node.io.sequence.SequenceWatch} a reading of its sequences.
 */
package tidemark.node.command.promote;
