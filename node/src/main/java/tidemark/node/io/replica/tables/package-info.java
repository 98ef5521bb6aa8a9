/**
 * The layout {@code tables}, in which each of the source's tables is a real one.
 *
 * <p>{@code RealSchema} says what a catalog's relations are to be, and {@code SchemaScript} how to
 * get from one such schema to the next. {@code TableMigrator} runs that script in the transaction
 * that writes and publishes the commit's rows, so nothing ever has to be taken back. {@code
 * RealIndexBuilder} and {@code leader.TableSweeper} do what can wait. The extension refuses the
 * readers that must not see a table, by what {@code guards.sql} and {@code changes.sql} tell it.
 *
 * <p>A large transaction's leader passes its barriers without making them. It fills {@link
 * tidemark.node.io.replica.tables.Generations}, and new columns exist only in its own transaction.
 * At the commit the changes are made in order, and each generation exchanges its files with its
 * table ({@code generations.sql}).
 */
package tidemark.node.io.replica.tables;
