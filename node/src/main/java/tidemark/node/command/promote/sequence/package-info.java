/**
 * Where to put the sequences of a promoted database, since the log does not carry them.
 *
 * <p>{@code SequenceWatch} keeps a recent reading on every copy. If the source is lost, {@code
 * SequencePlanner} moves each one beyond that reading and beyond the rows.
 */
package tidemark.node.command.promote.sequence;
