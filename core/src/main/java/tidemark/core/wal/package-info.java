/**
 * Decodes the source's physical WAL into the events that {@code pgoutput} would send.
 *
 * <p>Start with {@link tidemark.core.wal.WalDecoder}. Inside it, {@code WalRecordReader} cuts pages
 * into checked records, {@code ChangeDecoder} turns heap records and logical messages into changes,
 * {@code OpenTransactions} keeps those until they are committed or streamed, and {@code
 * EventWriter} puts them in order. {@code CatalogFollower} knows how each table is stored at each
 * record. Other threads can print the rows, from {@code StoredEvents}.
 *
 * <p>The rows of {@code CREATE TABLE AS} and of a rewrite lie before the trigger's report of the
 * table, and only this decoder has them ({@code StorageDecoder}). They go to any channel, and count
 * if the commit takes them ({@code ddl.StorageProof}). That choice is first stored in ZooKeeper
 * ({@code capture.StorageChoices}), so that another decoder keeps to it.
 *
 * <p>The WAL holds the data of every database of the server, so no exception quotes it.
 */
package tidemark.core.wal;
