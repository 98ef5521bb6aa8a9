/**
 * What an operator is told.
 *
 * <p>There is one {@code Status}, which the gate's leader makes on demand. The command's text, the
 * page, the metrics, the readiness probe and the SQL views are all renderings of it, so they cannot
 * disagree, and each opens with the same {@code StatusSummary}. When no gate answers, {@code
 * OfflineStatus} makes the status from the databases instead: silence is never shown as health.
 */
package tidemark.node.status;
