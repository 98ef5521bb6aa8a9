package tidemark.core.source;

import java.util.Set;
import tidemark.core.log.Lsn;

/**
 * A table, type or schema whose catalog rows a transaction has changed in a way that readers would
 * notice. Only the physical WAL shows that, and it does so whether or not an event trigger fired.
 *
 * @param at the last record of such a change
 * @param types the enum itself, or a relation's row type if its columns have changed
 * @param parents those that a table has joined or left
 * @param schemaId like {@code schema} and {@code name}, only for a {@link Kind#NEW_TABLE}
 */
public record AlteredObject(
    Kind kind,
    int id,
    Lsn at,
    Set<Integer> types,
    Set<Integer> parents,
    int schemaId,
    String schema,
    String name) {

  /** What {@code id} names. */
  public enum Kind {
    NEW_TABLE,
    TABLE,
    /** A table that has lost a check, by which a replica's planner would leave out rows. */
    CHECKS,
    TYPE,
    SCHEMA
  }

  public AlteredObject(Kind kind, int id, Lsn at, Set<Integer> types, Set<Integer> parents) {
    this(kind, id, at, types, parents, 0, "", "");
  }
}
