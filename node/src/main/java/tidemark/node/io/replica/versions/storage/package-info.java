/**
 * How one source table is stored on a copy.
 *
 * <p>{@code table.sql} makes a current table and an undo table, which inherit from one empty
 * parent. Each row carries the LSN that wrote it and, in undo, the one that replaced it. A {@code
 * TableLayout} names these objects.
 */
package tidemark.node.io.replica.versions.storage;
