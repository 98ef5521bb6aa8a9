/**
 * Removes the old versions that no reader can ask for any more.
 *
 * <p>The gate's leader runs a {@code OldVersionCollector} for each copy. The others here deal with
 * what gets in its way: a reader's old snapshot ({@code OldSnapshotWatch}), an undo table that has
 * been stretched ({@code Compaction}), and a comparison that needs the rows as they were at some
 * LSN ({@code PastSnapshot}).
 */
package tidemark.node.io.replica.collect;
