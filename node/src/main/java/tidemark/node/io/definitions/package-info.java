/**
 * Keeps the source's definitions on every copy, for readers and for a promotion: defaults,
 * constraints, views, functions, grants and all else that replication itself does not need.
 *
 * <p>The event trigger prints those that a command has changed, and they travel with its commit.
 * {@code DefinitionWatch} reads all of them from its own connection whenever a fingerprint of the
 * catalogs has changed. {@code StoredDefinitions} keeps both, and {@code DefinitionReplay} adds the
 * reports up to an LSN to the last reading before it.
 */
package tidemark.node.io.definitions;
