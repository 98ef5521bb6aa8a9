/**
 * A copy's database as a whole: who owns it, how it is installed, and how to connect to it. Start
 * with {@code install.sql}, which has Tidemark's own tables. The consistent LSN is a row there, so
 * a reader gets it from the same snapshot as the data.
 *
 * <p>The source's rows are stored in one of two layouts, {@code tables} or {@code versions}. {@code
 * site} has their interface, and {@code layouts} chooses. They share what follows schema changes
 * ({@code ddl}, {@code quarantine}) and the source's definitions ({@code follow}), what readers
 * call ({@code reader}), and some statements ({@code storage}). Those packages import neither
 * layout.
 */
package tidemark.node.io.replica;
