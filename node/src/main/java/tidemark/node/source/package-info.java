/**
 * Where the log and the first copy of the rows come from: a PostgreSQL database, or a generator
 * that speaks the same log format.
 */
package tidemark.node.source;
