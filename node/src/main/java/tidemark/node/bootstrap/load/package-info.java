/**
 * Loads the rows of a snapshot of the source into empty copies.
 *
 * <p>An {@code InitialSync} reads each table in pieces (page ranges), distributes the rows to their
 * shards, and writes them through a {@code CopyLoader}. It can be interrupted at any point: each
 * piece is recorded together with its rows ({@code FinishedPieces}), and the next attempt takes a
 * new snapshot and brings the finished pieces up to date ({@code TableSync}).
 */
package tidemark.node.bootstrap.load;
