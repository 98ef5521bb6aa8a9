/**
 * The values that pass from the source to the replica: a {@link tidemark.core.log.Change} to a row,
 * the {@link tidemark.core.log.FrameItem}s that group changes, and the {@link
 * tidemark.core.log.Frame}s that carry items through a channel's queue.
 *
 * <p>Every decoder here checks its bounds. Damaged input raises {@link
 * tidemark.core.log.CorruptException}; it is never skipped.
 */
package tidemark.core.log;
