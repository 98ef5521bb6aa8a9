/**
 * What a planned promotion takes from the closed source, since the WAL does not carry it: the rows
 * of unlogged tables, and large objects.
 *
 * <p>{@code SourceContents} finds them, and says what cannot be copied. {@code ContentsCopy} stages
 * the rest on the replica before the fence, and {@code StagedContents} plans the steps that put it
 * in place, which need no source.
 */
package tidemark.node.command.promote.contents;
