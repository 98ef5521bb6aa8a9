/**
 * Decides which channel a row travels on.
 *
 * <p>The channel follows from the table and the row's key alone, so all changes to one row stay in
 * order, and a channel's content is the same however often the WAL is read.
 */
package tidemark.core.routing;
