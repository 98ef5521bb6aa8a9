/**
 * Turns a channel's frames into writes to the replica.
 *
 * <p>A {@link tidemark.core.apply.Worker} adds what its apply limit allows to a {@link
 * tidemark.core.apply.Batch} and returns its new {@link tidemark.core.apply.ChannelProgress}. The
 * caller commits the two in one transaction, by compare-and-set on the old progress (rule 5 in
 * ARCHITECTURE.md). If that fails, or might have failed, the caller discards the worker and builds
 * another from the progress stored in the replica.
 *
 * <p>On real tables, {@code core.tables} gives all workers one target, and a batch keeps only the
 * last version of each row.
 *
 * <p>On {@code versions} it keeps every committed one, with the LSNs between which that was current
 * (rule 6 in ARCHITECTURE.md), so workers need not agree on where batches end. There the batches of
 * one large part may be written concurrently if they share no row. Each updates the progress last,
 * after the previous one has committed, so a channel still has one position.
 */
package tidemark.core.apply;
