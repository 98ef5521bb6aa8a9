/**
 * The server that the readers of a sharded site connect to.
 *
 * <p>A head holds no rows. Its views read foreign tables, through a {@code ForeignServer} for each
 * shard, which points at one copy at a time. {@code HeadLayout} and {@code head.sql} make it, and a
 * {@code HeadSession} does to it what {@code tidemark.core.controller} decides.
 */
package tidemark.node.io.replica.versions.head;
