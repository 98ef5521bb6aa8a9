/**
 * What the source's and the replica's code share: connecting, quoting, and running SQL.
 *
 * <p>Every connection comes from a {@code Database}, which sets all that a server's defaults could
 * change, and is used as a {@code Session}. Longer SQL lives in resources beside the class that
 * runs it, and {@code Sql} fills in their placeholders.
 */
package tidemark.node.base.postgres;
