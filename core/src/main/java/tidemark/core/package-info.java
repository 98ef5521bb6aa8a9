/**
 * The protocol, with no I/O, thread or clock. A transaction passes through the packages in this
 * order: {@code wal} or {@code source}, {@code routing}, {@code capture}, {@code gate}, {@code
 * apply}, and then {@code tables} or {@code versions}. {@code controller} has all that the gate's
 * leader decides. {@code log} and {@code schema} hold the values that they exchange.
 *
 * <p>A class here is for one thread at a time, unless it says otherwise.
 */
package tidemark.core;
