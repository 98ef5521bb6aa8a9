/**
 * Puts together what runs in the gate's leader, for one term: the gate itself, publishing,
 * rebuilding and the diagnosis.
 *
 * <p>Those three read what {@code tidemark.node.role.gate.state} knows, and it knows nothing of
 * them. Only this package sees them all.
 */
package tidemark.node.role.gate;
