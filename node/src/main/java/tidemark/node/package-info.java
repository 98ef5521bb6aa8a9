/**
 * The core on real systems.
 *
 * <p>A transaction passes through {@code source}, {@code capture}, {@code queue}, {@code gate},
 * {@code apply}, {@code publish} and {@code replica.view}, in that order. {@code setup} and {@code
 * load} come before them all.
 *
 * <p>Every role recovers in one way: whatever fails ends its {@link tidemark.node.base.task.Scope},
 * and it starts again from what is durable. A restart of the process is only a slower case of that.
 */
package tidemark.node;
