/**
 * What every other package uses: settings, PostgreSQL connections, TLS, threads and the terminal.
 */
package tidemark.node.base;
