/**
 * Keeps the source's definitions on every copy, for a promotion after the source is lost: defaults,
 * constraints, views, functions, grants and all else that replication itself does not need.
 *
 * <p>They do not travel through the WAL. {@code DefinitionWatch} looks at a fingerprint of the
 * source's catalogs from its own connection, at intervals and whenever there is {@code UnreadDdl};
 * {@code DefinitionReader} reads the definitions when that changes, and {@code StoredDefinitions}
 * keeps the readings that a promotion may still need.
 */
package tidemark.node.io.definitions;
