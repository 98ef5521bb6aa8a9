/**
 * {@code tidemark verify}: compares the source with every copy at one LSN, while both go on.
 *
 * <p>A {@code VerifyPass} freezes the source in a snapshot whose LSN is known, and each copy in one
 * that can look back to that LSN. Each is a {@code ComparedDatabase}. No row leaves its server to
 * be compared: a {@code TableScan} has the server hash its rows' text, and add the hashes up in
 * buckets chosen by the key. Sums do not depend on order, so neither on collations nor on how rows
 * are spread over pieces and shards. A {@code TableComparison} then looks more closely at the
 * buckets that differ.
 *
 * <p>Rows are not all that readers get. The list of tables, their columns and each parent's members
 * come from the source's own catalogs ({@code SourceRelation}), and a {@code ViewCheck} reads every
 * view on a site's server or head.
 *
 * <p>A snapshot does not hide {@code TRUNCATE} or {@code ALTER TABLE}. So a result counts only if
 * the table's definition has stayed the same on all sides, and otherwise the {@code Verification}
 * tries the table again in another pass. It needs no node, only the databases.
 */
package tidemark.node.command.verify;
