/**
 * A copy of the source's system catalogs, as far as they decide how rows are stored, printed and
 * published.
 *
 * <p>It begins as a {@link tidemark.core.wal.catalog.CatalogSnapshot}, and {@link
 * tidemark.core.wal.catalog.FollowedCatalogs} then repeats each write to a catalog that the WAL
 * shows. No DDL is interpreted. A {@code CatalogView} has the rows that one transaction sees, and
 * {@code Layouts} makes the tables' layouts from them.
 */
package tidemark.core.wal.catalog;
