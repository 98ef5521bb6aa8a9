package tidemark.node.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Table;
import tidemark.core.schema.Type;
import tidemark.node.postgres.Sql;

/**
 * What a server has to do again to get from one catalog to another.
 *
 * @param renewed the relations that are to be made anew, even if they look the same
 */
record Difference(Catalog before, Catalog after, Set<Integer> renewed) {

  /** The tables that are new or gone, or whose readers have to be told something else. */
  Set<Integer> tables() {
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
  Set<Integer> views() {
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

  Set<Integer> brokenTypes() {
    return before.typesBrokenIn(after);
  }

  /** Moves the broken types out of the way, and creates or extends the others. */
  void changeTypes(Retirement retirement, Steps steps) {
    Set<Integer> broken = brokenTypes();
    Map<Integer, Type> kept = new HashMap<>();
    for (Type type : before.types()) {
      if (!broken.contains(type.id())) {
        kept.put(type.id(), type);
      } else if (type.own()) {
        retirement.retire("TYPE", type.id(), List.of(type.name()), steps);
      }
    }
    for (Type type : after.types()) {
      if (kept.containsKey(type.id())) {
        addLabels(kept.get(type.id()).labels(), type, steps);
      } else if (!type.statement().isEmpty()) {
        steps.add(type.statement(), type.own() ? "DROP TYPE " + type.name() + " CASCADE" : "");
      }
    }
  }

  private static void addLabels(List<String> known, Type type, Steps steps) {
    for (int i = 0; i < type.labels().size(); i++) {
      if (!known.contains(type.labels().get(i))) {
        String place =
            i > 0
                ? " AFTER " + Sql.literal(type.labels().get(i - 1))
                : known.isEmpty() ? "" : " BEFORE " + Sql.literal(known.get(0));
        steps.add(
            "ALTER TYPE %s ADD VALUE %s%s"
                .formatted(type.name(), Sql.literal(type.labels().get(i)), place),
            "");
      }
    }
  }
}
