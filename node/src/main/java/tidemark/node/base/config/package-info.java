/**
 * The operator's settings: the configuration file and the addresses of the databases.
 *
 * <p>{@code ConfigFile} reads the file and the flags into one {@code Config}, and reports all
 * mistakes at once. A {@code DatabaseUri} accepts whatever psql does, and fills in the rest from
 * libpq's environment variables and files, because the JDBC driver supports only some of that. No
 * message repeats text that may hold a password.
 */
package tidemark.node.base.config;
