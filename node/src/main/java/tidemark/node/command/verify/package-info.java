/**
 * {@code tidemark verify}: compares the source with every copy at one LSN, while both keep running.
 *
 * <p>A {@code VerifyPass} reads the source in a snapshot whose LSN is known, and each copy in a
 * snapshot that shows the rows of that LSN. Each is a {@code ComparedDatabase}. No row leaves its
 * server to be compared: a {@code TableScan} has the server hash its rows' text, and add up the
 * hashes in buckets chosen by the key. Sums do not depend on order, and so neither on collations
 * nor on how rows are spread over pieces and shards. A {@code TableComparison} then looks more
 * closely at the buckets that differ.
 *
 * <p>More than the stored rows is checked. The list of tables, their columns and each parent's
 * members come from the source's own catalogs ({@code SourceRelation}), and a {@code ViewCheck}
 * reads every view on a site's server or head.
 *
 * <p>A snapshot does not hide {@code TRUNCATE} or {@code ALTER TABLE}. So a result counts only if
 * the table's definition has stayed the same on all sides; otherwise {@code Verification} tries the
 * table again in another pass. Verifying needs no running node, only the databases.
 */
package tidemark.node.command.verify;
