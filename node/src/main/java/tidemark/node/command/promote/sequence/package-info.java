/**
 * Chooses the values of a promoted database's sequences, since logical decoding does not carry
 * them.
 *
 * <p>{@code SequenceWatch} keeps a recent reading on every copy. If the source is lost, {@code
 * SequencePlanner} moves each sequence beyond that reading and beyond the values in the rows.
 */
package tidemark.node.command.promote.sequence;
