/**
 * Applies to a copy of row versions. Each channel commits by itself, and the gate publishes the
 * lowest LSN that all have reached.
 *
 * <p>An {@code ApplySession} is the session of one apply connection. A {@code BatchScript} writes a
 * batch's rows and its channels' positions together. The rows' statements are in {@code
 * io.replica.versions.write}.
 */
package tidemark.node.role.apply.versions;
