/**
 * Decides when to reveal transactions, and when a server may answer at all.
 *
 * <p>The consistent LSN is the lowest {@link tidemark.core.publish.ResolvedLsn}. What workers
 * report is only a hint, since a crash may have taken their commits back. So the replica checks
 * each {@link tidemark.core.publish.PublishProposal} against its own progress rows, in a
 * synchronous commit that also makes those rows durable (rule 4).
 */
package tidemark.core.publish;
