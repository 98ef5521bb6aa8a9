package tidemark.core.schema;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a catalog remembers of the source only in order to judge the next schema change. Readers see
 * none of it.
 *
 * @param schemas the name of each schema, by its OID
 * @param relations by OID, an entry for each table and each parent of the catalog
 * @param typeChangers the last few transactions that renamed a schema or altered a type. Neither
 *     takes a lock on the tables concerned, so a concurrent transaction may not know of it.
 * @param droppers the last few transactions that removed a relation from the catalog
 * @param renamers the last few transactions that may have renamed or dropped an object whose name a
 *     value can print
 * @param definers the last few transactions that ran any DDL. A promotion trusts the grants only if
 *     it has the definitions that each has changed.
 * @param selectors the last few transactions that changed the selection of tables
 * @param names for each kind of object whose names some table prints, those names as last compared
 * @param sequences by OID, the sequences that a promotion cannot set from its reading alone
 */
public record SourceSchemaState(
    Map<Integer, String> schemas,
    Map<Integer, TrackedRelation> relations,
    List<Long> typeChangers,
    List<Long> droppers,
    List<Long> renamers,
    List<Long> definers,
    List<Long> selectors,
    Map<ObjectKind, NameDigest> names,
    Map<Integer, SequenceMark> sequences) {
  /** For a source whose schema never changes. */
  public static final SourceSchemaState NONE =
      new SourceSchemaState(
          Map.of(), Map.of(), List.of(), List.of(), List.of(), List.of(), List.of(), Map.of(),
          Map.of());

  public SourceSchemaState {
    sequences = sequences == null ? Map.of() : sequences;
  }

  public SourceSchemaState withDefiners(List<Long> transactions) {
    return new SourceSchemaState(
        schemas,
        relations,
        typeChangers,
        droppers,
        renamers,
        transactions,
        selectors,
        names,
        sequences);
  }

  /**
   * A hash of the OIDs and names of all objects of one kind, up to and including {@code lastOid}.
   */
  public record NameDigest(long lastOid, long hash) {}

  /**
   * One relation.
   *
   * @param parents the relations directly above it
   * @param changedBy a description counts only if its snapshot saw all of these transactions
   * @param partitioning null if it has none, or that is not known
   * @param declarations null if they are not known, as in a catalog from before format 8
   */
  public record TrackedRelation(
      int schemaId,
      List<Integer> parents,
      Storage storage,
      List<Long> changedBy,
      Partitioning partitioning,
      Declarations declarations) {
    /** One whose partitioning and declarations are not known. */
    public TrackedRelation(
        int schemaId, List<Integer> parents, Storage storage, List<Long> changedBy) {
      this(schemaId, parents, storage, changedBy, null, null);
    }

    public TrackedRelation alsoChangedBy(long transaction) {
      List<Long> all = Stream.concat(changedBy.stream(), Stream.of(transaction)).toList();
      return new TrackedRelation(schemaId, parents, storage, all, partitioning, declarations);
    }
  }

  /**
   * The facts that prove that the WAL has carried every change to a table's rows.
   *
   * @param filenode {@code pg_class.relfilenode}, which changes whenever the rows are rewritten
   * @param columnsVersion changes whenever a column is added or altered, even to the same type
   * @param publishedAs the OID of its row in {@code pg_publication_rel}; 0 if it is not published
   * @param keyVersion changes with the key's columns
   * @param parentsVersion changes whenever it is attached to a parent, even to the same one again
   */
  public record Storage(
      long filenode, long columnsVersion, long publishedAs, long keyVersion, long parentsVersion) {
    public Storage withPublishedAs(long entry) {
      return new Storage(filenode, columnsVersion, entry, keyVersion, parentsVersion);
    }

    public Storage withParentsVersion(long version) {
      return new Storage(filenode, columnsVersion, publishedAs, keyVersion, version);
    }
  }
}
