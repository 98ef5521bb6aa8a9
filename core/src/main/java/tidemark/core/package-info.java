/**
 * The protocol, with no I/O, thread or clock. A transaction passes through the packages in this
 * order: {@code source}, {@code routing}, {@code capture}, {@code gate}, {@code apply}, {@code
 * publish}. {@code log} and {@code schema} hold the values that they exchange.
 *
 * <p>No class here is safe for use by two threads at once.
 */
package tidemark.core;
