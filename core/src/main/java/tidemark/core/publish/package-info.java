/**
 * Decides when to reveal transactions, and when a server may answer at all.
 *
 * <p>The consistent LSN is the lowest reach among the replica's own progress rows, written by a
 * synchronous commit that also makes those rows durable (rule 4). What workers report is only a
 * hint that this is worth doing: a crash may have taken their commits back.
 */
package tidemark.core.publish;
