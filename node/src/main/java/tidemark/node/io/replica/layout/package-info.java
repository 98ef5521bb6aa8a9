/**
 * How one source table is stored on a copy.
 *
 * <p>{@code table.sql} makes a current table and an undo table, which inherit from one empty
 * parent. Each row carries the LSN that wrote it and, in undo, the one that replaced it. A {@code
 * TableLayout} names these objects. Workers never write to them directly, but call the table's
 * {@code ApplyFunctions} ({@code apply.sql}) with their rows as a {@code RowArray}, so that a batch
 * is one round trip.
 */
package tidemark.node.io.replica.layout;
