/** Threads that end together, and loops that try again without flooding the log. */
package tidemark.node.task;
