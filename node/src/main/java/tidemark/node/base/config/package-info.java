/**
 * What the operator asks for: the configuration file, and the addresses of the databases.
 *
 * <p>{@code ConfigFile} reads the file and the flags into one {@code Config}, and reports all
 * mistakes at once. A {@code DatabaseUri} takes whatever psql does, with libpq's variables and
 * files for the rest, because the JDBC driver knows only some of that. No message repeats text that
 * may hold a password.
 */
package tidemark.node.base.config;
