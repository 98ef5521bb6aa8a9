/**
 * {@code tidemark switchover}: a planned promotion after which the old source is a replica of the
 * new one. {@code core.switchover} has the order of the steps.
 */
package tidemark.node.command.switchover;
