/**
 * The SQL side of a worker: how a batch becomes one transaction on a copy.
 *
 * <p>An {@code ApplySession} is the session of one apply connection. A {@code BatchScript} writes
 * the batch's rows and its channels' positions together, by compare-and-set (rule 5 in
 * ARCHITECTURE.md). The rows' statements are in {@code io.replica.write}.
 */
package tidemark.node.role.apply.write;
