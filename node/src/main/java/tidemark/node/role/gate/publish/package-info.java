/**
 * The gate's connections to the copies and heads, which carry out the controller's actions.
 *
 * <p>A {@code CopyConnection} checks its server, delivers the source's roles, lets readers in after
 * a restart, and keeps the collector and the index builder running. On real tables it does not
 * publish, since the apply node's commit does.
 *
 * <p>On {@code versions} it also runs {@code publish.sql}, which raises the consistent LSN. That
 * commit waits for the disk, and so makes the workers' commits durable too (rule 4 in
 * ARCHITECTURE.md). Where a site has heads, a {@code HeadConnection} then publishes on the active
 * one, and a {@code SpareHeadConnection} keeps each of the others ready.
 */
package tidemark.node.role.gate.publish;
