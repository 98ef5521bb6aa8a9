package tidemark.core.ddl;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.StandInTypes;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;

/**
 * The catalogs on the way from one to another, for a server that cannot get there at once.
 *
 * <p>A transaction keeps every lock that it takes, and PostgreSQL's lock table holds some thousands
 * by default. One column added to 1,000 partitions needs over 20,000 on a replica. So a large
 * change is made as several small ones, each from one valid catalog to the next. None of those
 * between is ever published.
 */
public final class CatalogSteps {
  private final Catalog before;
  private final Catalog after;
  private final Map<Integer, Table> afterTables;

  /** Whether the new types can be made first, without taking any from under a table. */
  private final boolean typesGoFirst;

  /** Whether the tables can have their types before the last step. */
  private final boolean typesAreReady;

  private final Set<Integer> broken;

  public CatalogSteps(Catalog before, Catalog after) {
    this.before = before;
    this.after = after;
    afterTables = after.tablesById();
    broken = before.typesBrokenIn(after);
    typesGoFirst =
        broken.isEmpty()
            || (before.tables().stream().noneMatch(table -> table.uses(broken))
                && before.parents().stream().noneMatch(parent -> parent.asTable().uses(broken)));
    typesAreReady = typesGoFirst || Set.copyOf(before.types()).containsAll(after.types());
  }

  /**
   * The tables whose types are to be replaced, if more than {@code most} tables would have to wait
   * for that. {@link #stripping} them first lets those go in steps too.
   */
  public List<Integer> typeUsersInTheWay(int most) {
    if (typesAreReady) {
      return List.of();
    }
    Set<Table> unchanged = Set.copyOf(before.tables());
    long waiting =
        after.tables().stream()
            .filter(Table::mayUseOwnTypes)
            .filter(table -> table.uses(broken) || !unchanged.contains(table))
            .count();
    return waiting <= most
        ? List.of()
        : before.tables().stream().filter(table -> table.uses(broken)).map(Table::id).toList();
  }

  /**
   * The earlier catalog, in which these {@link #typeUsersInTheWay} are closed and have stand-ins
   * for the types that are to be replaced. So has every parent that uses such a type.
   */
  public Catalog stripping(Collection<Integer> ids) {
    if (ids.isEmpty()) {
      return before;
    }
    Set<Integer> stripped = Set.copyOf(ids);
    Map<Integer, ClosureReason> closed = new TreeMap<>(before.closed());
    ids.forEach(id -> closed.putIfAbsent(id, intermediateClosure()));
    Set<Integer> staying = new HashSet<>(before.types().stream().map(UserType::id).toList());
    staying.removeAll(broken);
    StandInTypes standIns = new StandInTypes(before.types(), staying);
    Predicate<Table.Column> isReplaced = column -> column.uses(broken);
    List<Table> tables = new ArrayList<>(before.tables());
    tables.replaceAll(
        table -> stripped.contains(table.id()) ? standIns.of(table, isReplaced) : table);
    List<ParentTable> parents = new ArrayList<>();
    for (ParentTable parent : before.parents()) {
      if (parent.asTable().uses(broken)) {
        closed.putIfAbsent(parent.id(), intermediateClosure());
        parents.add(parent.withColumns(standIns.of(parent.asTable(), isReplaced).allColumns()));
      } else {
        parents.add(parent);
      }
    }
    return before.with(tables, parents, before.types()).withClosed(closed);
  }

  /**
   * The changed tables that can go ahead of the rest, by id. A table has to wait for the last step
   * if it is a parent too, or needs a name or a type that another has yet to give up.
   *
   * @param emptied tables that count as changed even if they look the same
   */
  public List<Integer> independentTables(Set<Integer> emptied) {
    Map<Integer, Table> beforeTables = before.tablesById();
    Set<Integer> changed = new TreeSet<>(emptied);
    beforeTables.keySet().stream().filter(id -> !afterTables.containsKey(id)).forEach(changed::add);
    for (Table table : after.tables()) {
      if (!table.equals(beforeTables.get(table.id()))
          || before.closed().containsKey(table.id()) != after.closed().containsKey(table.id())) {
        changed.add(table.id());
      }
    }
    before.parents().forEach(parent -> changed.remove(parent.id()));
    after.parents().forEach(parent -> changed.remove(parent.id()));
    if (changed.size() <= 1) {
      return List.of(); // The usual case, and one step anyway.
    }
    Map<List<String>, Integer> holders = names(before);
    return changed.stream()
        .filter(id -> !afterTables.containsKey(id) || isIndependent(afterTables.get(id), holders))
        .toList();
  }

  private boolean isIndependent(Table table, Map<List<String>, Integer> holders) {
    return holders.getOrDefault(List.of(table.schema(), table.name()), table.id()) == table.id()
        && (typesAreReady || !table.mayUseOwnTypes());
  }

  /**
   * The earlier catalog, with these {@link #independentTables} as the later one has them. Their
   * parents are closed, since the members' columns may differ meanwhile.
   */
  public Catalog advancing(Collection<Integer> ids) {
    Map<Integer, Table> tables = new LinkedHashMap<>();
    before.tables().forEach(table -> tables.put(table.id(), table));
    Map<Integer, ClosureReason> closed = new TreeMap<>(before.closed());
    for (int id : ids) {
      tables.compute(id, (same, old) -> afterTables.get(id));
      closed.compute(id, (same, old) -> after.closed().get(id));
    }
    Set<Integer> advanced = Set.copyOf(ids);
    before.parents().stream()
        .filter(parent -> parent.members().stream().anyMatch(advanced::contains))
        .forEach(parent -> closed.putIfAbsent(parent.id(), intermediateClosure()));
    return before
        .with(
            List.copyOf(tables.values()),
            before.parents(),
            typesGoFirst ? after.types() : before.types())
        .withClosed(closed);
  }

  /**
   * The later catalog, in which the relations that it drops are still there. A server that has it
   * denies no table of either catalog, unless the dropped table's type goes with it, or there are
   * new types, which may need its name.
   */
  public Catalog keepingDropped() {
    if (!Set.copyOf(before.types()).containsAll(after.types())) {
      return after;
    }
    Map<List<String>, Integer> holders = names(after);
    Set<Integer> remaining = new HashSet<>(holders.values());
    List<Table> tables = new ArrayList<>(after.tables());
    List<ParentTable> parents = new ArrayList<>(after.parents());
    Map<Integer, ClosureReason> closed = new TreeMap<>(after.closed());
    for (Table table : before.tables()) {
      if (!remaining.contains(table.id())
          && !holders.containsKey(List.of(table.schema(), table.name()))
          && !table.uses(broken)) {
        tables.add(table);
        closed.compute(table.id(), (same, old) -> before.closed().get(table.id()));
      }
    }
    for (ParentTable parent : before.parents()) {
      if (!remaining.contains(parent.id())
          && !holders.containsKey(List.of(parent.schema(), parent.name()))
          && parent.columns().stream().noneMatch(column -> column.uses(broken))) {
        parents.add(parent);
        closed.put(parent.id(), intermediateClosure());
      }
    }
    if (tables.size() == after.tables().size() && parents.size() == after.parents().size()) {
      return after;
    }
    List<Integer> dropped =
        names(before).values().stream().filter(id -> !remaining.contains(id)).toList();
    return after
        .with(tables, parents, after.types())
        .withClosed(closed)
        .withLimits(after.limits().keeping(before.limits(), dropped));
  }

  private static ClosureReason intermediateClosure() {
    return ClosureReason.of(ClosureReason.Cause.CHANGING, "");
  }

  private static Map<List<String>, Integer> names(Catalog catalog) {
    Map<List<String>, Integer> names =
        catalog.tables().stream()
            .collect(
                Collectors.toMap(
                    table -> List.of(table.schema(), table.name()),
                    Table::id,
                    (one, other) -> one));
    catalog.parents().forEach(each -> names.put(List.of(each.schema(), each.name()), each.id()));
    return names;
  }
}
