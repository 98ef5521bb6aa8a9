/**
 * Turns a walsender's messages into {@link tidemark.core.source.WalEvent}s.
 *
 * <p>PostgreSQL sends a small transaction after its commit, in one piece, and a large one while it
 * is open, in pieces between others. Events hide the difference: each names its transaction.
 */
package tidemark.core.source;
