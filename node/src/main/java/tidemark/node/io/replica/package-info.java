/**
 * A copy's database as a whole: who owns it, how it is installed, and how to connect to it.
 *
 * <p>A source table becomes a <em>current</em> table, an <em>undo</em> table for the versions that
 * were replaced, and a view under its own name that shows the versions at the consistent LSN. That
 * LSN is a row in the same database, read in the reader's own snapshot. Start with {@code
 * install.sql}, which has Tidemark's own tables.
 *
 * <p>Below this package are a table's storage ({@code layout}), what readers see of it ({@code
 * view}), how both follow a schema change ({@code ddl}), how old row versions are removed ({@code
 * collect}), and the server in front of shards ({@code head}). They hold SQL, and start no thread.
 */
package tidemark.node.io.replica;
