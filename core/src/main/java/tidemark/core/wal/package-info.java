/**
 * Decodes the source's physical WAL into the messages that {@code pgoutput} would send.
 *
 * <p>{@link tidemark.core.wal.WalDecoder} is the only entry point. Inside it, {@code
 * WalRecordReader} cuts pages into checked records, {@code ChangeDecoder} turns heap records and
 * logical messages into changes, {@code OpenTransactions} keeps those until they are committed or
 * streamed, and {@code PgOutputWriter} frames them. {@code LayoutChange} decides at each commit
 * whether the tables' layouts still hold.
 *
 * <p>The WAL holds the data of every database of the server, so no exception quotes it.
 */
package tidemark.core.wal;
