/**
 * Removes the old row versions that no reader can ask for any more.
 *
 * <p>The gate's leader runs an {@code OldVersionCollector} for each copy. The other classes deal
 * with what gets in its way: a reader's old snapshot ({@code OldSnapshotWatch}), a bloated table
 * ({@code Compaction}), and a comparison that needs the rows as they were at some LSN ({@code
 * PastSnapshot}).
 *
 * <p>It runs on real tables too. There it finds no undo, and only sweeps catalogs, retired types,
 * staged chunks and fragments.
 */
package tidemark.node.io.replica.versions.collect;
