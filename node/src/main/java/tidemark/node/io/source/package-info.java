/**
 * Where the log and the first copy of the rows come from: a PostgreSQL database, or a generator
 * that speaks the same log format. Start with {@code Source}.
 *
 * <p>From PostgreSQL, the log comes through a {@code Walsender}. {@code SilentRollbackDetector}
 * adds what that leaves out, and a long backlog is decoded by several sessions instead ({@code
 * ParallelCatchUp}). Before any of it is used, {@code PostgresWal} checks that this log continues
 * the one that was read before: the server may have been restored, or be a promoted standby ({@code
 * TimelineHistory}, {@code WalRereader}).
 *
 * <p>Rows come from a {@code PostgresSnapshot}, whose LSN is known exactly.
 */
package tidemark.node.io.source;
