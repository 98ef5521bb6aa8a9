/**
 * What Tidemark puts on a PostgreSQL source, and the SQL that reads its catalogs.
 *
 * <p>The WAL says nothing of schema changes, so an installation ({@code SourceObjects}) has event
 * triggers as well as a slot and publications; {@code install.sql} lists it all. After each DDL
 * command, {@code after-ddl.sql} writes a logical message into the WAL that describes the tables
 * concerned, by the same query ({@code describe.sql}) as {@code SourceCatalog} uses from outside.
 * {@code prepare.sql} publishes a table and keeps it updatable.
 *
 * <p>All of this runs inside users' transactions, so it waits for no lock of theirs, fires none of
 * their triggers, and fails none of their statements. What it cannot do on those terms is left to
 * Tidemark's own connection, and the table is closed until then.
 */
package tidemark.node.io.source.objects;
