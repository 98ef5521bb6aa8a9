package tidemark.node.io.replica.site;

/** The SQL by which a sync fills one table of a copy. */
public interface TableStorage {
  /** The name of the relation that gets the rows. */
  String rows();

  /** See {@link SiteLayout#tagsLoadedRows}. */
  String copyIn();

  String truncate();

  /** Creates the indexes by which changes find their rows. */
  String createKey();

  /** Takes one of {@code Table.indexes}. */
  String createIndex(String definition);

  String analyze();
}
