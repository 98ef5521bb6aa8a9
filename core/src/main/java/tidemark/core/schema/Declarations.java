package tidemark.core.schema;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * What a real table repeats of a relation's definition, beyond its columns and key. None of it
 * decides whether the relation's rows are still right.
 *
 * @param notNull the numbers of the columns that have a validated {@code NOT NULL}
 * @param strategy {@code RANGE}, {@code LIST} or {@code HASH}; empty unless the relation is
 *     partitioned by a key that puts each row into the same partition on any server
 * @param partitionKey the numbers of that key's columns
 * @param fillfactor 0 if it is not set
 */
public record Declarations(
    List<Integer> notNull, String strategy, List<Integer> partitionKey, int fillfactor) {
  public static final Declarations NONE = new Declarations(List.of(), "", List.of(), 0);

  public Declarations {
    notNull = requireNonNullElse(notNull, List.of());
    strategy = requireNonNullElse(strategy, "");
    partitionKey = requireNonNullElse(partitionKey, List.of());
  }
}
