/**
 * Follows the source's schema through its WAL.
 *
 * <p>An event trigger on the source writes a logical message (a {@link
 * tidemark.core.ddl.SourceMessage}) into the transaction of each DDL command, with the
 * <em>state</em> of the relations that the command may have changed. Capture also compares the
 * catalogs at intervals, and announces any differences in the same form. Most messages are {@link
 * tidemark.core.ddl.SchemaChange}s. A schema change is a function from one catalog to the next: see
 * {@code CatalogUpdater}. Capture applies it to know how to split the rows that follow, and sends
 * it down every channel as a <em>barrier</em>. All channels of a copy stop there, the same function
 * is applied once to the replica's catalog and tables, and all go on.
 *
 * <p>A table whose rows are not proven unchanged ({@code UnchangedRows}) is <em>closed</em>: it
 * refuses readers until it has been resynced. So every DDL command can be handled correctly, if
 * sometimes slowly.
 */
package tidemark.core.ddl;
