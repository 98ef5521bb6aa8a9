package tidemark.core.revision;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Closure;
import tidemark.core.schema.Naming;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Table;
import tidemark.core.schema.Type;
import tidemark.core.schema.TypeOid;

/** Works out the catalog that follows from one revision. */
final class Reviser {

  private final Catalog before;
  private final Map<Integer, Table> tables = new LinkedHashMap<>();
  private final Map<Integer, Parent> parents = new LinkedHashMap<>();
  private final Map<Integer, Type> types = new LinkedHashMap<>();
  private final Map<Integer, Closure> closed;
  private final Set<Integer> emptied = new TreeSet<>();
  private Naming naming;

  Reviser(Catalog before) {
    this.before = before;
    before.tables().forEach(table -> tables.put(table.id(), table));
    before.parents().forEach(parent -> parents.put(parent.id(), parent));
    before.types().forEach(type -> types.put(type.id(), type));
    closed = new TreeMap<>(before.closed());
    naming = before.naming();
  }

  Revision.Outcome apply(Revision revision) {
    if (revision instanceof Revision.Ddl ddl) {
      follow(ddl);
    } else if (revision instanceof Revision.Truncate truncate) {
      truncate.tables().forEach(table -> empty(table, true));
    } else if (revision instanceof Revision.Close close) {
      close.tables().forEach(table -> close(table, close.cause(), close.detail()));
    } else if (revision instanceof Revision.Open open) {
      if (before.isCopying(open.table(), open.token())) {
        closed.remove(open.table());
      }
    } else if (revision instanceof Revision.End end) {
      return new Revision.Outcome(before.committedAt(end.commit()), emptied);
    }
    emptied.retainAll(tables.keySet());
    return new Revision.Outcome(catalog(), emptied);
  }

  private void follow(Revision.Ddl ddl) {
    Names names = new Names(naming, ddl.sight());
    names.renamedSchemas().forEach(this::renameSchema);
    Set<Integer> broken = alterTypes(ddl);
    // A type that is not known may be about to be, from a transaction that saw it as it was.
    naming =
        names.after(
            !broken.isEmpty()
                || !ddl.alteredTypes().stream().map(Type::id).allMatch(types::containsKey));
    if (!names.areOutdated()) {
      ddl.types().forEach(type -> types.putIfAbsent(type.id(), type));
    }
    describeTables(ddl);
    describeParents(ddl);
    closeUsersOf(broken);
    ddl.stale().forEach(this::close);
    ddl.tokens().forEach(this::beginCopying);
    if (names.areOutdated()) {
      distrust(ddl, names);
    }
  }

  /**
   * Moves all that is in the schema, whether the command saw it or not. A type's definition has
   * names in it, so it counts as dropped; the command describes anew those that it saw.
   */
  private void renameSchema(String from, String to) {
    if (to.matches("tidemark(|_data|_portions|_retired_.*)")) {
      return; // The replica's own. The source refuses those tables, so they are closed where they
      // are.
    }
    tables.replaceAll((id, table) -> table.schema().equals(from) ? table.in(to) : table);
    parents.replaceAll((id, parent) -> parent.schema().equals(from) ? parent.in(to) : parent);
    types.values().removeIf(type -> type.isIn(from));
  }

  /**
   * For a command that missed a rename: corrects the schemas of the relations that it describes,
   * and closes those to which it has brought a type, since that type's description may be out of
   * date.
   */
  private void distrust(Revision.Ddl ddl, Names names) {
    Set<Integer> described = ddl.sight().homes().keySet();
    tables.replaceAll((id, table) -> table.in(names.schemaOf(id, table.schema())));
    parents.replaceAll((id, parent) -> parent.in(names.schemaOf(id, parent.schema())));
    for (int id : described) {
      Set<Integer> brought = new HashSet<>(typesOf(id, catalog()));
      brought.removeAll(typesOf(id, before));
      if (!brought.isEmpty()) {
        strip(id, typesOf(id, catalog())::contains);
      }
    }
  }

  private static Set<Integer> typesOf(int relation, Catalog catalog) {
    List<Table.Column> columns = new ArrayList<>();
    catalog
        .table(relation)
        .ifPresent(
            table -> {
              columns.addAll(table.columns());
              table.computed().forEach(c -> columns.add(c.asColumn()));
            });
    catalog.parents().stream()
        .filter(parent -> parent.id() == relation)
        .forEach(parent -> columns.addAll(parent.columns()));
    return Table.ownTypes(columns);
  }

  /** Returns the types whose stored values are of no use any more, having removed them. */
  private Set<Integer> alterTypes(Revision.Ddl ddl) {
    ddl.droppedTypes().forEach(types::remove);
    ddl.alteredTypes().forEach(type -> types.replace(type.id(), type));
    Set<Integer> broken = before.typesBrokenIn(catalog());
    types.keySet().removeAll(broken);
    return broken;
  }

  private void describeTables(Revision.Ddl ddl) {
    Set<Integer> gone = new HashSet<>(ddl.examined());
    for (Description description : ddl.tables()) {
      Table table = description.table();
      gone.remove(table.id());
      Optional<Table> earlier = Optional.ofNullable(tables.get(table.id()));
      tables.put(table.id(), earlier.map(old -> succeed(old, table, ddl)).orElse(table));
      if (earlier.filter(description::follows).isEmpty()) {
        empty(table.id(), description.empty());
      } else if (closed.containsKey(table.id())
          && !earlier.get().columns().equals(table.columns())) {
        close(table.id()); // The rows that are on their way have the old columns.
      }
    }
    tables.keySet().removeAll(gone);
    ddl.parents().forEach(parent -> gone.remove(parent.id()));
    closed.keySet().removeAll(gone);
  }

  /**
   * The table as described, with what only the earlier description knows. Two sessions can build
   * indexes on one table at once, and neither sees the other's.
   */
  private static Table succeed(Table earlier, Table described, Revision.Ddl ddl) {
    Set<String> indexes = new LinkedHashSet<>();
    if (ddl.command().equals("CREATE INDEX")) {
      indexes.addAll(earlier.indexes());
    }
    indexes.addAll(described.indexes());
    return described.with(described.columns(), List.copyOf(indexes), earlier.writes());
  }

  /** Membership is taken from the members, since only they were locked when they joined or left. */
  private void describeParents(Revision.Ddl ddl) {
    Map<Integer, Parent> earlier = Map.copyOf(parents);
    parents.keySet().removeAll(Set.copyOf(ddl.examined()));
    for (Parent parent : ddl.parents()) {
      List<Integer> members = earlier.getOrDefault(parent.id(), parent).members();
      parents.putIfAbsent(parent.id(), parent.with(parent.columns(), members));
    }
    parents.replaceAll(
        (id, parent) -> {
          Set<Integer> members = new TreeSet<>(parent.members());
          ddl.examined().forEach(members::remove);
          for (Description each : ddl.tables()) {
            if (each.table().id() == id || each.ancestors().contains(id)) {
              members.add(each.table().id());
            }
          }
          members.stream().filter(member -> !tables.containsKey(member)).forEach(this::close);
          return parent.with(parent.columns(), List.copyOf(members));
        });
  }

  private void closeUsersOf(Set<Integer> broken) {
    Set<Integer> users = new TreeSet<>();
    tables.values().stream()
        .filter(table -> table.uses(broken))
        .forEach(table -> users.add(table.id()));
    parents.values().stream()
        .filter(parent -> parent.columns().stream().anyMatch(column -> column.uses(broken)))
        .forEach(parent -> users.add(parent.id()));
    users.forEach(id -> strip(id, type -> broken.contains(type) && !types.containsKey(type)));
  }

  /**
   * Closes the relation. Until it is described again its columns of an unusable type count as text,
   * which does no harm, since it holds no rows.
   */
  private void strip(int relation, Predicate<Integer> unusable) {
    UnaryOperator<Table.Column> asText =
        column ->
            unusable.test(column.typeOid()) || unusable.test(column.collationOid())
                ? new Table.Column(column.number(), column.name(), TypeOid.TEXT, -1, "text")
                : column;
    tables.computeIfPresent(
        relation, (id, table) -> table.bare(table.columns().stream().map(asText).toList()));
    parents.computeIfPresent(
        relation,
        (id, parent) ->
            parent.with(parent.columns().stream().map(asText).toList(), parent.members()));
    close(relation);
  }

  private void beginCopying(int relation, long token) {
    if (tables.containsKey(relation)) {
      close(
          relation,
          closed.containsKey(relation) ? closed.get(relation).cause() : Closure.Cause.REQUESTED,
          "");
      closed.put(relation, closed.get(relation).withToken(token));
      emptied.add(relation);
    } else {
      closed.remove(relation); // A parent has no rows to copy.
    }
  }

  /** The table's rows no longer count. That is all, if it is known to have none now. */
  private void empty(int table, boolean hasNone) {
    emptied.add(table);
    if (!hasNone || closed.containsKey(table)) {
      close(table);
    }
  }

  private void close(int relation) {
    close(relation, Closure.Cause.VALUES_CHANGED, "");
  }

  private void close(int relation, Closure.Cause cause, String detail) {
    closed.merge(relation, Closure.of(cause, detail), (old, next) -> next.withSince(old.since()));
    emptied.add(relation);
  }

  private Catalog catalog() {
    return new Catalog(
        List.copyOf(tables.values()),
        List.copyOf(parents.values()),
        List.copyOf(types.values()),
        new TreeMap<>(closed),
        before.incompleteSince(),
        naming);
  }
}
