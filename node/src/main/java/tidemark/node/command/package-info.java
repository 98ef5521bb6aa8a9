/**
 * The commands that an operator runs: their options in {@code cli}, and the two large ones, {@code
 * promote} and {@code verify}.
 */
package tidemark.node.command;
