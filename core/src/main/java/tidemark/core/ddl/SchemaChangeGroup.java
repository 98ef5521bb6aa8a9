package tidemark.core.ddl;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;

/**
 * Consecutive schema changes that a copy can make in one transaction, although they may come from
 * many transactions of the source.
 *
 * <p>A schema change is left to be made alone if it
 *
 * <ul>
 *   <li>changes a type: a new enum label cannot be used in the transaction that adds it;
 *   <li>closes, opens or empties a closed table, which involves that table's deferred changes.
 * </ul>
 *
 * <p>The group is limited to one transaction of the source if a change
 *
 * <ul>
 *   <li>takes a relation's name away. Readers look names up outside their snapshots, so they would
 *       miss the table while the consistent LSN is still before the group's earlier commits;
 *   <li>takes away the name of a column that the group has brought, which no view would ever have.
 * </ul>
 */
public final class SchemaChangeGroup {
  /** One schema change of the group, with the catalog that it leads to. */
  public record Member(SchemaChange schemaChange, Lsn commit, SchemaChange.Outcome outcome) {}

  private final List<Member> members = new ArrayList<>();
  private final Catalog start;
  private Catalog catalog;
  private int remainingChanges;
  private boolean takesNames;

  /** {@code mostChanges} bounds the group's locks and duration: each changed table counts once. */
  public SchemaChangeGroup(Catalog start, int mostChanges) {
    this.start = start;
    catalog = start;
    remainingChanges = mostChanges;
  }

  /** Adds the next schema change if it can join. Once one cannot, no later one may be offered. */
  public boolean offer(SchemaChange schemaChange, Lsn commit) {
    if (!schemaChange.opens().isEmpty()) {
      return false;
    }
    SchemaChange.Outcome outcome = schemaChange.applyTo(catalog);
    Catalog after = outcome.catalog();
    Map<Integer, Table> added = after.tablesById();
    List<Table> replaced = new ArrayList<>();
    for (Table table : catalog.tables()) {
      if (!Objects.equals(table, added.remove(table.id()))) {
        replaced.add(table);
      }
    }
    remainingChanges -= outcome.emptied().size() + replaced.size() + added.size();
    if (remainingChanges < 0) {
      return false;
    }
    takesNames |=
        !replaced.stream().allMatch(table -> keepsName(table, after))
            || !replaced.stream().allMatch(table -> losesOnlyEarlierColumns(table, after))
            || !keepsParentsNames(after);
    if ((takesNames && !members.isEmpty() && !members.get(0).commit().equals(commit))
        || !after.types().equals(catalog.types())
        || !after.closed().equals(catalog.closed())
        || !Collections.disjoint(outcome.emptied(), after.closed().keySet())) {
      return false;
    }
    members.add(new Member(schemaChange, commit, outcome));
    catalog = after;
    return true;
  }

  private static boolean keepsName(Table table, Catalog after) {
    return after
        .table(table.id())
        .filter(later -> later.schema().equals(table.schema()) && later.name().equals(table.name()))
        .isPresent();
  }

  private boolean losesOnlyEarlierColumns(Table table, Catalog after) {
    List<String> lost = new ArrayList<>(table.visibleColumns());
    after.table(table.id()).ifPresent(later -> lost.removeAll(later.visibleColumns()));
    return lost.isEmpty()
        || start.table(table.id()).filter(it -> it.visibleColumns().containsAll(lost)).isPresent();
  }

  private boolean keepsParentsNames(Catalog after) {
    return catalog.parents().equals(after.parents())
        || parentsNames(after).containsAll(parentsNames(catalog));
  }

  private static Set<List<Object>> parentsNames(Catalog catalog) {
    return catalog.parents().stream()
        .map(parent -> List.<Object>of(parent.id(), parent.schema(), parent.name()))
        .collect(Collectors.toSet());
  }

  /** The tables that any of the members creates, alters, empties or drops. */
  public static Set<Integer> changedTables(Catalog start, List<Member> members) {
    Set<Integer> changed = new HashSet<>();
    Catalog before = start;
    for (Member member : members) {
      Catalog after = member.outcome().catalog();
      changed.addAll(member.outcome().emptied());
      boolean sameLimits = before.limits().equals(after.limits());
      if (!sameLimits || !before.tables().equals(after.tables())) {
        Map<Integer, Table> gone = before.tablesById();
        for (Table table : after.tables()) {
          int id = table.id();
          if (!Objects.equals(gone.remove(id), table)
              || !(sameLimits || before.limits().on(id).equals(after.limits().on(id)))) {
            changed.add(id);
          }
        }
        changed.addAll(gone.keySet());
      }
      before = after;
    }
    return changed;
  }

  public List<Member> members() {
    return List.copyOf(members);
  }
}
