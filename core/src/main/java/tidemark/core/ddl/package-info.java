/**
 * Follows the source's schema through its WAL.
 *
 * <p>An event trigger on the source writes a {@link tidemark.core.ddl.SourceMessage} into the
 * transaction of each DDL command, with the <em>state</em> of the relations that it may have
 * changed. Capture compares the catalogs at intervals too, and announces what differs in the same
 * form. Most notices are {@link tidemark.core.ddl.SchemaChange}s, and a revision is a function from
 * one catalog to the next: see {@code CatalogUpdater}. Capture applies it to know how to split the
 * rows that follow, and sends it down every channel as a <em>barrier</em>. The workers of a copy
 * meet there, one of them applies the same function to the replica's catalog and tables, and all go
 * on.
 *
 * <p>A table whose rows are not proven unchanged ({@code UnchangedRows}) is <em>closed</em>: it
 * refuses readers until it has been copied again. So there is a right answer to any command, if a
 * slow one.
 */
package tidemark.core.ddl;
