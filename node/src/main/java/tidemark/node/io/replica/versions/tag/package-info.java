/**
 * The tags under which a copy has rows of large transactions that were written before their commit.
 * {@code tags.sql} has the tables, {@code TagTables} is what workers do with them, and {@code
 * TaggedRows} what all others have to.
 */
package tidemark.node.io.replica.versions.tag;
