/**
 * Where the WAL and the rows of the initial sync come from: a PostgreSQL database, or a generator
 * that speaks the same protocol. Start with {@code Source}.
 *
 * <p>From PostgreSQL, the WAL comes through a {@code Walsender}. {@code SecondDecoding} checks what
 * that sends, and a long backlog is decoded by several sessions instead ({@code ParallelCatchUp}).
 * Before any of it is used, {@code PostgresWal} checks that this WAL continues what was read
 * before: the server may have been restored, or be a promoted standby ({@code TimelineHistory},
 * {@code WalRereader}).
 *
 * <p>Rows come from a {@code PostgresSnapshot}, whose LSN is known exactly.
 */
package tidemark.node.io.source;
