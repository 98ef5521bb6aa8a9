/**
 * Runs the {@link tidemark.core.controller.Controller} for one term of the gate's leader, and
 * connects it to capture, the apply nodes, ZooKeeper and the operator.
 *
 * <p>Nothing is decided here. Each thread posts what it learns to the {@code ControllerDriver} as
 * an event, and carries out the actions that it finds in its mailbox.
 */
package tidemark.node.role.gate.term;
