/**
 * Copies the rows of a snapshot of the source into copies that have none.
 *
 * <p>An {@code InitialCopy} reads each table in pieces, deals the rows to their shards, and writes
 * them through a {@code CopyLoader}. It can be cut short at any point: each piece is recorded with
 * its rows ({@code FinishedPieces}), and the next attempt takes a new snapshot and mends what the
 * earlier ones left ({@code TableCopy}).
 */
package tidemark.node.bootstrap.load;
