package tidemark.node.io.replica.ddl;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;

/** What a server has to do again to get from one catalog to another. It is worked out once. */
public final class CatalogDiff {
  private final Catalog before;
  private final Catalog after;
  private final Set<Integer> renewed;
  private final Set<Integer> brokenTypes;
  private final Set<Integer> tables;
  private final Set<Integer> views;

  /** {@code renewed} names the relations that are to be made anew, even if they look the same. */
  public CatalogDiff(Catalog before, Catalog after, Set<Integer> renewed) {
    this.before = before;
    this.after = after;
    this.renewed = renewed;
    brokenTypes = before.typesBrokenIn(after);
    tables = changedTables();
    views = changedViews();
  }

  private CatalogDiff(Catalog catalog, Set<Integer> views) {
    before = catalog;
    after = catalog;
    renewed = Set.of();
    brokenTypes = Set.of();
    tables = Set.of();
    this.views = views;
  }

  /** Nothing changes, but the views of just these relations are to be made again. */
  public static CatalogDiff ofViews(Catalog catalog, Set<Integer> relations) {
    return new CatalogDiff(catalog, relations);
  }

  public Catalog before() {
    return before;
  }

  public Catalog after() {
    return after;
  }

  public Set<Integer> renewed() {
    return renewed;
  }

  public Set<Integer> brokenTypes() {
    return brokenTypes;
  }

  /** The tables that are new or gone, or whose readers have to be told something else. */
  public Set<Integer> tables() {
    return tables;
  }

  /** Those tables, and the parents that have changed or have one of them as a member. */
  public Set<Integer> views() {
    return views;
  }

  private Set<Integer> changedTables() {
    Map<Integer, Table> gone = before.tablesById();
    boolean sameClosures = before.closed().keySet().equals(after.closed().keySet());
    boolean sameLimits = before.limits().equals(after.limits());
    Set<Integer> changed = new TreeSet<>();
    for (Table table : after.tables()) {
      Table earlier = gone.remove(table.id());
      if (earlier == null
          || !(Objects.equals(earlier, table) || shapeOf(earlier).equals(shapeOf(table)))
          || (!sameClosures && opensOrCloses(table.id()))
          || renewed.contains(table.id())
          || (!sameLimits && hasOtherLimits(table.id()))
          || (!brokenTypes.isEmpty() && earlier.uses(brokenTypes))) {
        changed.add(table.id());
      }
    }
    changed.addAll(gone.keySet());
    return Collections.unmodifiableSet(changed);
  }

  /** All of a table that its storage and its readers' queries depend on. */
  private static List<?> shapeOf(Table table) {
    return List.of(table.schema(), table.name(), table.columns(), table.key(), table.computed());
  }

  private Set<Integer> changedViews() {
    Set<Integer> changed = new TreeSet<>(tables);
    Set<ParentTable> old = Set.copyOf(before.parents());
    Sets.symmetricDifference(old, Set.copyOf(after.parents()))
        .forEach(parent -> changed.add(parent.id()));
    for (ParentTable parent : old) {
      // A head may skip the catalogs in which the parent was closed for its type.
      if (renewed.contains(parent.id())
          || hasOtherLimits(parent.id())
          || (!brokenTypes.isEmpty() && parent.asTable().uses(brokenTypes))
          || opensOrCloses(parent.id())
          || parent.members().stream().anyMatch(this::changesItsParents)) {
        changed.add(parent.id());
      }
    }
    return Collections.unmodifiableSet(changed);
  }

  private boolean hasOtherLimits(int relation) {
    return !before.limits().on(relation).equals(after.limits().on(relation))
        || before.limits().hasOwnRowSecurity(relation)
            != after.limits().hasOwnRowSecurity(relation);
  }

  private boolean changesItsParents(int member) {
    return tables.contains(member) || opensOrCloses(member);
  }

  private boolean opensOrCloses(int relation) {
    return before.closed().containsKey(relation) != after.closed().containsKey(relation);
  }
}
