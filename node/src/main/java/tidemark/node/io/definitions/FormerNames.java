package tidemark.node.io.definitions;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import tidemark.node.base.postgres.Sql;

/**
 * The names under which a view was last printed, if a rename could not print it again. The view is
 * made while what it uses has those names, so that PostgreSQL binds them, and no text is edited.
 */
final class FormerNames {
  /** As {@code ALTER} calls them, in the order of renaming: arguments have the others' names. */
  enum Kind {
    ROUTINE,
    TYPE,
    TABLE
  }

  /**
   * What an object and its columns are called.
   *
   * @param name not quoted, like the schema and the columns
   * @param arguments a routine's types, as SQL
   * @param columns by their numbers; empty unless it is a table
   */
  record Named(
      Kind kind, String schema, String name, String arguments, Map<Integer, String> columns) {
    /**
     * Whether the change to {@code after} is one that is renamed back here. An inherited column is
     * renamed with its parent's.
     */
    boolean isRenamedIn(Named after, boolean hasParents) {
      return schema.equals(after.schema)
          && columns.keySet().equals(after.columns.keySet())
          && (!name.equals(after.name) || (!hasParents && !columns.equals(after.columns)));
    }

    private Namespace namespace() {
      return new Namespace(kind, schema, arguments);
    }
  }

  /** The objects of which no two have one name. */
  private record Namespace(Kind kind, String schema, String arguments) {
    static final Comparator<Namespace> ORDER =
        Comparator.comparing(Namespace::kind)
            .thenComparing(Namespace::schema)
            .thenComparing(Namespace::arguments);

    String alter(String name) {
      return "ALTER %s %s.%s%s"
          .formatted(
              kind,
              Sql.name(schema),
              Sql.name(name),
              kind == Kind.ROUTINE ? "(" + arguments + ")" : "");
    }
  }

  private final String creation;
  private final Map<Integer, Named> former = new TreeMap<>();

  /** {@code creation} is the view's statement as it was last printed. */
  FormerNames(String creation) {
    this.creation = creation;
  }

  /** Notes what an object was called before a rename. Only the first counts. */
  void add(int object, Named before) {
    former.putIfAbsent(object, before);
  }

  /**
   * The statements that make the view. Empty if an object is gone, has moved, or has an overload.
   */
  Optional<String> script(Map<Integer, Named> present) {
    Renames renames = new Renames();
    Map<Namespace, Map<Integer, String>> wantedByNamespace = new TreeMap<>(Namespace.ORDER);
    for (Map.Entry<Integer, Named> each : former.entrySet()) {
      Named then = each.getValue();
      Named now = present.get(each.getKey());
      if (now == null || !now.schema().equals(then.schema()) || hasOverload(then, now, present)) {
        return Optional.empty();
      }
      String table = now.namespace().alter(now.name());
      renames.add(
          now.columns(),
          then.columns(),
          (from, to) -> "%s RENAME COLUMN %s TO %s".formatted(table, Sql.name(from), Sql.name(to)));
      wantedByNamespace
          .computeIfAbsent(now.namespace(), unused -> new TreeMap<>())
          .put(each.getKey(), then.name());
    }
    wantedByNamespace.forEach(
        (namespace, wanted) -> {
          Map<Integer, String> members = new HashMap<>();
          present.forEach(
              (id, named) -> {
                if (named.namespace().equals(namespace)) {
                  members.put(id, named.name());
                }
              });
          renames.add(
              members, wanted, (from, to) -> namespace.alter(from) + " RENAME TO " + Sql.name(to));
        });
    return Optional.of(renames.around(creation));
  }

  /** Another routine of the former name may be new, and match the view's call better. */
  private boolean hasOverload(Named then, Named now, Map<Integer, Named> present) {
    return present.entrySet().stream()
        .filter(other -> !former.containsKey(other.getKey()))
        .map(Map.Entry::getValue)
        .anyMatch(
            other ->
                other.kind() == then.kind()
                    && other.schema().equals(then.schema())
                    && other.name().equals(then.name())
                    && !other.arguments().equals(now.arguments()));
  }

  /** Renames, and those that undo them. */
  private static final class Renames {
    private final List<String> there = new ArrayList<>();
    private final Deque<String> back = new ArrayDeque<>();

    /** Names may have been exchanged or taken since, so their holders first step aside. */
    void add(
        Map<Integer, String> present, Map<Integer, String> wanted, BinaryOperator<String> rename) {
      Map<Integer, String> moving = new TreeMap<>(present);
      moving
          .entrySet()
          .removeIf(
              each ->
                  wanted.containsKey(each.getKey())
                      ? wanted.get(each.getKey()).equals(each.getValue())
                      : !wanted.containsValue(each.getValue()));
      moving.forEach((id, name) -> add(rename, name, aside(id)));
      moving.keySet().stream()
          .filter(wanted::containsKey)
          .forEach(id -> add(rename, aside(id), wanted.get(id)));
    }

    private void add(BinaryOperator<String> rename, String from, String to) {
      there.add(rename.apply(from, to));
      back.addFirst(rename.apply(to, from));
    }

    private static String aside(int id) {
      return "_tm_aside_" + Integer.toUnsignedString(id);
    }

    String around(String statement) {
      List<String> all = new ArrayList<>(there);
      all.add(statement);
      all.addAll(back);
      return String.join(";\n", all);
    }
  }
}
