/**
 * What happens once, before the log is followed: checking both databases, copying the rows that
 * exist, and storing the plan. The leader of capture does it.
 */
package tidemark.node.setup;
