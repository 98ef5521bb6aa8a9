/**
 * Turns a channel's frames into writes to the replica.
 *
 * <p>A {@link tidemark.core.apply.Worker} adds what its clearance allows to a {@link
 * tidemark.core.apply.Batch} and returns its new {@link tidemark.core.apply.ChannelProgress}. The
 * caller commits the two in one transaction, by compare-and-set on the old progress (rule 5). If
 * that fails, or might have, it throws the worker away and builds another from the replica's
 * progress.
 *
 * <p>The batches of one large part may be written side by side if they share no row. Each sets its
 * progress last, after the one before has committed, so a channel still has one position.
 *
 * <p>Every committed version of a row is kept, stamped with the LSNs between which it was current
 * (rule 6). So the consistent LSN may land anywhere, and workers need not agree on their batches.
 */
package tidemark.core.apply;
