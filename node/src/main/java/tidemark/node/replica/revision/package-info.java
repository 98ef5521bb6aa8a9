/**
 * How a copy follows a schema change or a {@code TRUNCATE}.
 *
 * <p>The workers meet at a barrier ({@code Barriers}), and one of them runs a {@code Migration},
 * for which readers may have to make way ({@code Eviction}). That happens before the change is
 * published, so nothing is destroyed yet: {@code Retirement} sets aside what is no longer needed,
 * and {@code Revisions} keeps each catalog with the script that takes it back. Consecutive
 * revisions share a meeting and a transaction ({@code GroupMigrator}).
 */
package tidemark.node.replica.revision;
