/**
 * Decides when transactions become visible to readers of a copy whose channels commit separately.
 * On real tables the batch's own commit does that.
 *
 * <p>The consistent LSN is the lowest {@link tidemark.core.publish.ResolvedLsn} of all channels.
 * What workers report is only a hint, since a crash of the replica may have lost their commits. So
 * the replica checks each {@link tidemark.core.publish.PublishProposal} against its own progress
 * rows, in a synchronous commit that also makes those rows durable (rule 4 in ARCHITECTURE.md).
 */
package tidemark.core.publish;
