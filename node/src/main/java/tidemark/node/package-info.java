/**
 * The core on real systems.
 *
 * <p>A transaction passes through {@code io.source}, {@code role.capture}, {@code io.queue}, {@code
 * role.gate}, {@code role.apply} and {@code io.replica}, in that order. {@code bootstrap} comes
 * before them all.
 *
 * <p>Every role recovers in one way: whatever fails ends its {@link tidemark.node.base.task.Scope},
 * and it starts again from what is durable. A restart of the process is only a slower case of that.
 */
package tidemark.node;
