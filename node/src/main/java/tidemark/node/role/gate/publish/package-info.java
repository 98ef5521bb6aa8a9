/**
 * The gate's connections to the copies and heads. They carry out the controller's actions, which
 * advance the consistent LSN and so reveal whole transactions on all channels at once.
 *
 * <p>A {@code CopyConnection} runs {@code publish.sql} on its copy. That commit waits for the disk,
 * and so makes the workers' commits durable too (rule 4 in ARCHITECTURE.md). Where a site has
 * heads, a {@code HeadConnection} then publishes on the active one, and a {@code
 * SpareHeadConnection} keeps each of the others ready.
 */
package tidemark.node.role.gate.publish;
