/**
 * The format in which rows travel to the extension on the replica.
 *
 * <p>A <em>job</em> is what one call of {@code tidemark_data.write} writes. Its rows have the form
 * that they have in the queues, so encoding one only copies bytes. {@code extension/README.md} has
 * the format, and {@code extension/wire.c} reads it.
 */
package tidemark.core.tables.wire;
