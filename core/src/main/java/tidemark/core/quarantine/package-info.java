/**
 * What a copy or a head does about a table that it cannot follow (rule 13).
 *
 * <p>The server puts the table in <em>quarantine</em>: it refuses that table's readers, skips its
 * changes, and goes on with all others. This is local to the server, and needs no word from the
 * source. The quarantine ends when the table gets new, empty storage, as it does when it is copied
 * again.
 *
 * <p>If the server cannot even create the table as the source describes it, it follows a {@code
 * ReducedCatalog}, in which the table is a closed stand-in or absent. {@code FailureSearch} finds
 * out by trials which tables and types need that.
 */
package tidemark.core.quarantine;
