package tidemark.core.wal.tuple;

/**
 * How WAL records name a relation within a database. The tablespace is never zero: the database's
 * default has been filled in.
 */
public record RelationFile(int tablespace, int filenode) {}
