/**
 * The replica's side of everything: its tables and views, and the statements that write them.
 *
 * <p>A source table becomes a <em>current</em> table, an <em>undo</em> table for the versions that
 * were replaced, and a view under its own name that shows the versions at the consistent LSN. That
 * LSN is a row in the same database, read in the reader's own snapshot. The SQL is in this
 * package's resources; start with {@code install.sql} and {@code table.sql}.
 */
package tidemark.node.replica;
