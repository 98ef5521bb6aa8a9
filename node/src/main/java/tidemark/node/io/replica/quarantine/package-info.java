/**
 * Where a copy or a head records the tables that it could not follow; see {@code core.quarantine}.
 */
package tidemark.node.io.replica.quarantine;
