/**
 * Cut-offs and pins on the replica: the earlier LSNs that readers can choose by {@code
 * tidemark.as_of}.
 *
 * <p>Each is a row on every copy ({@code CutoffTable}). The row versions that it needs stay in the
 * undo tables, since the collector leaves them there ({@code CutoffKeeper}).
 *
 * <p>Only rows have versions. A view or routine that has changed since refuses by itself ({@code
 * meanings.sql}, {@code guards.sql}).
 */
package tidemark.node.io.replica.versions.cutoff;
