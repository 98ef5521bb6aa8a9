/**
 * The commands that an operator runs. {@code cli} has their options, and each large one has a
 * package for its work.
 */
package tidemark.node.command;
