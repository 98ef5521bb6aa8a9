/**
 * What Tidemark puts on a PostgreSQL source, and the SQL that reads its catalogs.
 *
 * <p>The log says nothing of schema changes, so a {@code Footprint} has event triggers beside its
 * slot and its publication ({@code install.sql}). At each DDL command {@code watch.sql} writes a
 * notice into the log, which describes the tables by the same queries as {@code SourceCatalog} uses
 * for a snapshot.
 */
package tidemark.node.source.footprint;
