/**
 * What both layouts need to follow a schema change.
 *
 * <p>{@code CatalogVersions} has a copy's catalog as of each commit that changed it. {@code
 * ReaderEviction} gets DDL past the readers of a table, and {@code LockBudget} keeps it within the
 * server's lock table. Nothing is dropped at once: {@code RetiredObjects} sets it aside for a later
 * sweep, which spares what a promotion may still need ({@code LastWholeRows}, {@code FormerState}).
 * The changes themselves are made in {@code tables} and in {@code versions.ddl}.
 */
package tidemark.node.io.replica.ddl;
