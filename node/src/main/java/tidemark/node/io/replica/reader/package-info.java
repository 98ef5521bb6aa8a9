/**
 * What a reader's SQL meets in either layout: the status views, {@code wait_for()}, and the checks
 * by which a server that may be behind refuses ({@code readable.sql}).
 *
 * <p>The server's half of following the source's views, routines, roles and grants is here too.
 * Start with {@code followed.sql}; the package {@code follow} calls it. {@code ReaderSchema} lists
 * the files in the order in which they are installed.
 */
package tidemark.node.io.replica.reader;
