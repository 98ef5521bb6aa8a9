/**
 * The apply role: takes the gate's assignments, checks the copy, and receives the frames that
 * capture pushes. An {@code ApplyAssignment} then hands its channels to {@code tables} or to {@code
 * versions}.
 */
package tidemark.node.role.apply;
