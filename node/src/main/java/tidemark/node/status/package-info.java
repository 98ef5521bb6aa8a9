/**
 * The status that an operator sees.
 *
 * <p>There is one {@code Status}, which the gate's leader builds on demand. The command's text, the
 * page, the metrics, the readiness probe and the SQL views are all renderings of it, so they cannot
 * disagree, and each begins with the same {@code StatusSummary}. When no gate answers, {@code
 * OfflineStatus} builds the status from the databases instead, so a lack of news is never shown as
 * health.
 */
package tidemark.node.status;
