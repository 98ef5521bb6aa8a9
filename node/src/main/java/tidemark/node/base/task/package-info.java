/**
 * Threads that end together, and loops that try again without flooding the log.
 *
 * <p>Every thread and connection belongs to a {@code Scope}, and the first failure among them ends
 * them all. A {@code Retry} then opens a new one and begins again. That is the only way in which
 * anything here recovers.
 */
package tidemark.node.base.task;
