/**
 * The SQL side of a worker: how a batch becomes one transaction on a copy.
 *
 * <p>An {@code ApplySession} is a lane's connection. A {@code BatchScript} writes the batch's rows
 * and its channels' positions together, by compare-and-set (rule 5), in one round trip. Only many
 * rows at once are worth the further trips of {@code COPY} ({@code BulkInsert}, {@code BulkUndo}).
 */
package tidemark.node.role.apply.write;
