/**
 * What a copy or a head does when it fails on a table's rows or DDL.
 *
 * <p>The server closes the table locally, which the code calls <em>quarantine</em>: it refuses that
 * table's readers, skips its changes, and goes on with all other tables. This affects only that
 * server and does not involve the source. The table reopens when it gets new, empty storage, as it
 * does in a resync.
 *
 * <p>If the server cannot even create the table as the source describes it, it follows a {@code
 * ReducedCatalog}, in which the table is a closed placeholder or absent. {@code FailureSearch}
 * finds out by trial which tables and types need that.
 */
package tidemark.core.quarantine;
