package tidemark.core.controller;

import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;

/**
 * The source's catalog from one commit on.
 *
 * @param number counts the catalogs of the copy that it was read from
 * @param viewsFingerprint equals {@link ShardViews#fingerprint} if a copy's views are those of this
 *     catalog
 */
public record CatalogVersion(long number, Lsn since, Catalog catalog, String viewsFingerprint) {}
