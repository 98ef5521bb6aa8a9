package tidemark.node.replica.layout;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Table;

/**
 * What a server has to do again to get from one catalog to another.
 *
 * @param renewed the relations that are to be made anew, even if they look the same
 */
public record Difference(Catalog before, Catalog after, Set<Integer> renewed) {

  /** The tables that are new or gone, or whose readers have to be told something else. */
  public Set<Integer> tables() {
    Map<Integer, Table> old = before.tablesById();
    Set<Integer> broken = brokenTypes();
    Set<Integer> changed = new TreeSet<>(old.keySet());
    for (Table table : after.tables()) {
      Table earlier = old.get(table.id());
      if (earlier != null
          && new Layout(earlier).shape().equals(new Layout(table).shape())
          && before.closed().containsKey(table.id()) == after.closed().containsKey(table.id())
          && !renewed.contains(table.id())
          && !earlier.uses(broken)) {
        changed.remove(table.id());
      } else {
        changed.add(table.id());
      }
    }
    return changed;
  }

  /** Those tables, and the parents that have changed or have one of them as a member. */
  public Set<Integer> views() {
    Set<Integer> tables = tables();
    Set<Integer> changed = new TreeSet<>(tables);
    for (Catalog either : List.of(before, after)) {
      for (Parent parent : either.parents()) {
        if (renewed.contains(parent.id())
            || !before.parents().contains(parent)
            || !after.parents().contains(parent)
            || before.isClosed(parent.id()) != after.isClosed(parent.id())
            || parent.members().stream().anyMatch(tables::contains)) {
          changed.add(parent.id());
        }
      }
    }
    return changed;
  }

  public Set<Integer> brokenTypes() {
    return before.typesBrokenIn(after);
  }
}
