/**
 * The tags under which a copy has rows of large transactions that were written before their commit.
 * {@code tags.sql} has the tables, {@code TagTables} is what workers do with them, and {@code
 * TaggedRows} what all others have to.
 *
 * <p>The views hide a tag until its commit gives it an LSN. Any other write first revokes the
 * uncommitted tags at its key, and the rest of a rollback is revoked when a channel is idle.
 */
package tidemark.node.io.replica.versions.tag;
