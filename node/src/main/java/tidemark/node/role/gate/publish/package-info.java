/**
 * Advances the consistent LSN, which reveals whole transactions on all channels at once.
 *
 * <p>When the workers' resolved LSNs have advanced, a {@code CopyPublisher} runs {@code
 * publish.sql} on their copy. That commit waits for the disk, and so makes the workers' commits
 * durable too (rule 4 in ARCHITECTURE.md). Where a site has heads, its {@code HeadPublisher} then
 * publishes the lowest consistent LSN of the copies that the head reads, one of each shard, which a
 * {@code CopyChooser} picks. All of this runs in the gate's leader.
 */
package tidemark.node.role.gate.publish;
