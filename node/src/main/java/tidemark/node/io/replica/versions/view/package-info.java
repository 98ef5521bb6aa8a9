/**
 * The last stage: what a reader's SQL meets.
 *
 * <p>{@code view.sql} stands under the table's own name, and picks the versions that were current
 * at the consistent LSN. It also calls a guard, so that a server that may be behind raises an error
 * and never answers with less (rule 7). On a head the same view reads foreign tables, and passes
 * its LSN to a {@code ShardView} on each shard. {@code ReaderViews} takes all of them from one
 * catalog to the next.
 */
package tidemark.node.io.replica.versions.view;
