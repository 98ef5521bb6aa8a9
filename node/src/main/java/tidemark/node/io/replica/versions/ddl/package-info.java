/**
 * How a copy of row versions follows a schema change or a {@code TRUNCATE}.
 *
 * <p>The workers meet at a barrier ({@code SchemaChangeBarriers}), and one of them runs a {@code
 * StorageMigration}, for which readers may have to make way ({@code ReaderEviction}). That happens
 * before the change is published, so nothing is dropped yet: {@code RetiredObjects} sets aside what
 * is no longer needed, and {@code CatalogVersions} keeps each catalog with the script that reverts
 * it. Consecutive schema changes share one stop of the workers and one transaction ({@code
 * GroupMigrator}).
 */
package tidemark.node.io.replica.versions.ddl;
