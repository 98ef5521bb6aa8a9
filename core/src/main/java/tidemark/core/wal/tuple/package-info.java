/**
 * Prints a heap tuple from the physical WAL as exactly the {@code TupleData} that {@code pgoutput}
 * would send for it.
 *
 * <p>{@link tidemark.core.wal.tuple.TableLayout} says how a published table is stored, and {@link
 * tidemark.core.wal.tuple.RowPrinter} prints its rows. The text of a value is that of the type's
 * output function under the settings of Tidemark's sessions: ISO dates, the {@code postgres}
 * interval style, UTC, shortest floats, hexadecimal {@code bytea} and the C monetary locale.
 *
 * <p>No input is trusted. Whatever is unknown, malformed or too large raises an {@link
 * tidemark.core.wal.tuple.UndecodableWalException}, and the source's walsender decodes it instead.
 */
package tidemark.core.wal.tuple;
