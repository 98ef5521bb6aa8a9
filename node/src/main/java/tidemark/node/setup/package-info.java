/**
 * What happens once, before the log is followed: checking both databases, copying the rows that
 * exist, and storing the plan. The leader of capture does it.
 *
 * <p>The copy can be cut short at any point. Each attempt takes a new snapshot and mends what the
 * earlier ones left ({@code TableCopy}). The gate uses the same means to fill a copy that was lost.
 */
package tidemark.node.setup;
