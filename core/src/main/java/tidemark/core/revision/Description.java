package tidemark.core.revision;

import java.util.List;
import java.util.Map;
import tidemark.core.routing.PartitionHash;
import tidemark.core.schema.Table;

/**
 * A table as a DDL command left it.
 *
 * @param ancestors the parents that it lies below
 * @param empty it has no rows, and no other transaction can be adding any
 * @param fills by column number, the value that rows from before the column was added have there
 */
public record Description(
    Table table,
    List<Integer> ancestors,
    boolean empty,
    Rewrite rewrite,
    Map<Integer, String> fills) {

  /** Whether the command wrote all rows anew, which leaves nothing in the log. */
  public enum Rewrite {
    NONE,
    /** Values were kept, or cast to their column's new type. */
    CAST,
    /** Values came from an expression. */
    COMPUTED
  }

  /** Whether the replica can get from the rows of {@code earlier} to these by itself. */
  boolean follows(Table earlier) {
    if (rewrite == Rewrite.COMPUTED
        || !routing(table).equals(routing(earlier))
        || !storedComputed(table).equals(storedComputed(earlier))) {
      return false;
    }
    // A rewrite forgets the fills, and any cast but a widening could fail on an old version.
    return rewrite == Rewrite.NONE
        || table.columns().stream()
            .allMatch(
                column ->
                    earlier
                        .column(column.number())
                        .filter(old -> Widening.is(old, column))
                        .isPresent());
  }

  /** All that decides which row a change is to, and on which channel it travels. */
  private static List<?> routing(Table table) {
    return List.of(
        table.key().stream().map(key -> table.columns().get(key.position()).number()).toList(),
        PartitionHash.basis(table));
  }

  private static List<?> storedComputed(Table table) {
    return table.computed().stream()
        .filter(Table.Computed::stored)
        .map(computed -> List.of(computed.name(), computed.type(), computed.expression()))
        .toList();
  }
}
