/**
 * How a batch's rows are written to a copy's current and undo tables.
 *
 * <p>Each kind of write has one statement, such as {@code update.sql}. {@code WriteSql} fills it in
 * for a table, {@code TableStatements} keeps it prepared on one session, and a {@code RowWriter}
 * sends those of all tables in one round trip. Only many new rows are worth the extra round trips
 * of {@code COPY} ({@code BulkInsert}).
 */
package tidemark.node.io.replica.versions.write;
