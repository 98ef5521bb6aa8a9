package tidemark.core.revision;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.log.Moment;
import tidemark.core.log.XidSnapshot;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Closure;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Type;

/** A change to the catalog, or to a table as a whole. */
public sealed interface Revision extends Notice {

  /**
   * A catalog after a revision.
   *
   * @param emptied the tables whose rows so far no longer count
   */
  record Outcome(Catalog catalog, Set<Integer> emptied) {}

  /**
   * What one DDL command left behind. It speaks only of relations that the command had locked, so
   * that it cannot take back what a concurrent transaction did to others.
   *
   * @param examined those relations; one that is not described is no longer replicated
   * @param parents those among them, and those above them, which may be out of date
   * @param types all that these are made of, which may be out of date too
   * @param alteredTypes those that the command itself changed
   * @param stale relations that could not be described, or cannot be replicated as they are
   * @param tokens the tables that are to be copied again from here on, each with its token
   */
  record Ddl(
      String command,
      List<Integer> examined,
      List<Description> tables,
      List<Parent> parents,
      List<Type> types,
      List<Type> alteredTypes,
      List<Integer> droppedTypes,
      List<Integer> stale,
      Map<Integer, Long> tokens,
      Sight sight)
      implements Revision {

    @Override
    public Map<Integer, Map<Integer, String>> fills() {
      return tables.stream()
          .collect(Collectors.toMap(each -> each.table().id(), Description::fills));
    }
  }

  record Truncate(List<Integer> tables) implements Revision {
    @Override
    public String command() {
      return "TRUNCATE";
    }
  }

  /** These tables have to be copied again. */
  record Close(List<Integer> tables, Closure.Cause cause, String detail) implements Revision {}

  /** All rows of the table, as {@code snapshot} saw them, have gone before in pieces. */
  record Open(int table, long token, XidSnapshot snapshot) implements Revision {}

  /**
   * Ends every transaction that has made revisions. Only now do readers get the new names and
   * columns, so that they never meet those from the middle of it.
   */
  record End(Moment commit) implements Revision {
    @Override
    public String command() {
      return "a schema change";
    }
  }

  default Outcome applyTo(Catalog catalog) {
    return new Reviser(catalog).apply(this);
  }

  /** What to call it in a message. */
  default String command() {
    return "the copying of a table";
  }

  /** For each table, its {@link Description#fills}. */
  default Map<Integer, Map<Integer, String>> fills() {
    return Map.of();
  }
}
