/**
 * Shows how far a long job is: as a bar on a terminal, and as plain lines anywhere else.
 *
 * <p>All of it goes to standard error, beside the log, so that standard output holds results only.
 */
package tidemark.node.base.terminal;
