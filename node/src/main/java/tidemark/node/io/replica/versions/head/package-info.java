/**
 * The server that the readers of a sharded site connect to.
 *
 * <p>A head holds no rows. Its views read foreign tables, through a {@code ForeignServer} for each
 * shard, which points at one copy at a time. {@code HeadLayout} and {@code head.sql} make it, and a
 * {@code HeadSession} does to it what {@code tidemark.core.controller} decides.
 *
 * <p>Each copy applies and publishes by itself, and the head gets the lowest consistent LSN of
 * those that it reads. Its views send that LSN along, and a shard refuses if it is behind or has
 * removed those versions ({@code shard-view.sql}). The head sends a shard only the conditions that
 * the shard will read as the head did ({@code label-functions.sql}, {@code unsent-coercions.sql}).
 * A replaced head is fenced on the shards.
 */
package tidemark.node.io.replica.versions.head;
