/**
 * The layout {@code versions}, which needs no extension, and can have shards and cut-offs.
 *
 * <p>A source table becomes a <em>current</em> table and an <em>undo</em> table for the versions
 * that were replaced ({@code storage}). Channels commit at different moments, so each row carries
 * the LSN that wrote it ({@code write}), and a view under the table's name picks the versions of
 * the consistent LSN ({@code view}). The others are removed later ({@code collect}), unless a
 * cut-off needs them ({@code cutoff}). An open transaction's rows are hidden by a {@code tag}.
 * {@code ddl} makes schema changes, and {@code head} the server in front of shards.
 *
 * <p>This package adapts those to {@code SiteLayout}, and has their own bookkeeping in {@code
 * install.sql}.
 */
package tidemark.node.io.replica.versions;
