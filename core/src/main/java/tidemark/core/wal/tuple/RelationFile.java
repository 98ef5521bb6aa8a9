package tidemark.core.wal.tuple;

/**
 * How WAL records name a relation within a database. The tablespace is never zero: the database's
 * default has been filled in.
 */
public record RelationFile(int tablespace, int filenode) {
  // Each row's file is looked up twice, and a record's own methods are slow until they are
  // optimized.
  @Override
  public boolean equals(Object object) {
    return object instanceof RelationFile other
        && filenode == other.filenode
        && tablespace == other.tablespace;
  }

  @Override
  public int hashCode() {
    return filenode;
  }
}
