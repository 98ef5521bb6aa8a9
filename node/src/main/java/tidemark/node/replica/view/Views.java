package tidemark.node.replica.view;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Table;
import tidemark.core.schema.Type;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.replica.layout.Difference;

/**
 * The views that readers use, on a lone server or a head, across one change of catalog. Those that
 * only gain or rename columns are changed in place. The others are made anew, with the privileges
 * that they had, and {@link FormerViews} keeps alive what users have built on them.
 */
public final class Views {
  /** A column. Its number stays the same when it is renamed or retyped. */
  private record Shown(int number, String type, int typeOid, String name) {
    boolean isSameAs(Shown other) {
      return number == other.number && type.equals(other.type);
    }
  }

  private record View(
      String schema, String name, List<Shown> columns, BinaryOperator<String> create) {
    String qualified() {
      return Sql.name(schema) + "." + Sql.name(name);
    }
  }

  private final Difference difference;
  private final Set<Integer> changed;
  private final Map<Integer, View> before;
  private final Map<Integer, View> after;
  private final List<String> grants = new ArrayList<>();

  public Views(Difference difference) {
    this.difference = difference;
    changed = difference.views();
    before = viewsOf(difference.before());
    after = viewsOf(difference.after());
  }

  /**
   * Whether a type is about to be made under the name of a view, whose table the same transaction
   * has dropped or renamed. The views then cannot wait for that transaction's end.
   */
  public static boolean holdsNameOfNewType(Session session, Difference difference)
      throws SQLException {
    List<Type> added = new ArrayList<>(difference.after().types());
    added.removeAll(Set.copyOf(difference.before().types()));
    return !added.isEmpty()
        && session.holds(
            "SELECT EXISTS (SELECT FROM unnest(?::text[]) name JOIN pg_class ON oid = to_regclass(name) WHERE relkind = 'v')",
            (Object) added.stream().filter(Type::own).map(Type::name).toArray(String[]::new));
  }

  /** Has the old views refuse all readers, under their names and with their columns. */
  public void suspend(Session session) throws SQLException {
    if (!before.isEmpty()) {
      List<String> names = before.values().stream().map(View::qualified).toList();
      session.execute(String.join(";\n", suspensions(session, names)));
    }
  }

  /**
   * For a database that is filled anew. Statements that drop the views that it has, except those
   * whose names return: they refuse their readers until {@link #replace}.
   */
  public List<String> clear(Session session) throws SQLException {
    List<String> script = new ArrayList<>();
    for (Map.Entry<String, Boolean> old :
        session.list(
            Sql.load(Views.class, "old-views.sql"),
            row -> Map.entry(row.getString(1), row.getBoolean(2)),
            (Object) after.values().stream().map(View::qualified).toArray(String[]::new))) {
      script.add(
          old.getValue() ? suspensions(session, List.of(old.getKey())).get(0) : drop(old.getKey()));
    }
    return script;
  }

  /** One statement for each view, which leaves no moment in which its name is unknown. */
  public Map<Integer, String> replace(Lsn since) {
    Map<Integer, String> scripts = new LinkedHashMap<>();
    after.forEach(
        (id, view) -> scripts.put(id, drop(view.qualified()) + "; " + create(id, since, "")));
    return scripts;
  }

  private static String drop(String view) {
    return "DROP VIEW IF EXISTS " + view + " CASCADE";
  }

  private static List<String> suspensions(Session session, List<String> views) throws SQLException {
    return session.texts(
        Sql.load(Views.class, "suspend.sql"), (Object) views.toArray(String[]::new));
  }

  /** Frees the old names, and the columns that are about to change. */
  public void vacate(Session session) throws SQLException {
    Set<Integer> broken = difference.brokenTypes();
    List<String> aside = new ArrayList<>();
    List<String> inPlace = new ArrayList<>();
    for (Map.Entry<Integer, View> each : before.entrySet()) {
      View old = each.getValue();
      Optional<View> next = Optional.ofNullable(after.get(each.getKey()));
      if (next.isPresent() && isExtendedBy(old, next.get(), broken)) {
        rename(each.getKey(), old, next.get(), aside, inPlace);
        continue;
      }
      if (next.isPresent()) {
        grants.addAll(
            session.texts(
                Sql.load(Views.class, "privileges.sql"),
                next.get().qualified(),
                next.get().columns().stream().map(Shown::name).toArray(String[]::new),
                old.qualified()));
      }
      List<Integer> numbers = old.columns().stream().map(Shown::number).toList();
      aside.add(FormerViews.setAside(each.getKey(), old.schema(), old.name(), numbers));
    }
    aside.addAll(inPlace);
    session.execute(String.join(";\n", aside));
  }

  /** Follows {@link #create}: leads users' own views from the views set aside to the new ones. */
  public void reattachDependents(Session session) throws SQLException {
    Map<Integer, FormerViews.Successor> successors = new HashMap<>();
    after.forEach(
        (id, view) ->
            successors.put(
                id,
                new FormerViews.Successor(
                    view.qualified(),
                    view.columns().stream()
                        .collect(Collectors.toMap(Shown::number, Shown::name)))));
    if (!changed.isEmpty()) {
      new FormerViews(session).reattach(changed, successors);
    }
  }

  /**
   * Each view refuses a snapshot from before {@code since}, and any while it is closed.
   *
   * @param shardGuard a head's condition for its shards; empty on a lone server
   */
  public List<String> create(Lsn since, String shardGuard) {
    List<String> script = new ArrayList<>();
    after.keySet().forEach(id -> script.add(create(id, since, shardGuard)));
    script.addAll(grants);
    return script;
  }

  private String create(int id, Lsn since, String shardGuard) {
    View view = after.get(id);
    String create = view.create().apply(readable(id, since, shardGuard), shardGuard);
    // A head sends row locks on to its shards, which refuse them.
    return shardGuard.isEmpty()
        ? create + "SELECT tidemark_data.forbid_row_locks(" + Sql.literal(view.qualified()) + ")"
        : create;
  }

  /** The conditions by which a view refuses a snapshot from before its table's change. */
  private String readable(int id, Lsn since, String shardGuard) {
    return readableFrom(id, difference.after().isClosed(id) ? Lsn.MAX : since, shardGuard);
  }

  /** The same for a table's own rows on a head, whatever becomes of the tables that inherit it. */
  public String portionReadable(int id, Lsn since, String shardGuard) {
    return readableFrom(
        id, difference.after().closed().containsKey(id) ? Lsn.MAX : since, shardGuard);
  }

  private String readableFrom(int id, Lsn floor, String shardGuard) {
    View view = after.get(id);
    String arguments =
        "(%s, %d)".formatted(Sql.literal(view.schema() + "." + view.name()), floor.bits());
    String readable = shardGuard.isEmpty() ? unquarantined(id, view) : "";
    if (!floor.equals(Lsn.ZERO)) {
      readable += "AND (SELECT tidemark.readable" + arguments + ")\n";
      readable += shardGuard.isEmpty() ? "" : "AND tidemark.readable_planning" + arguments + "\n";
    }
    return readable;
  }

  /** Behind a head, the shards' views see to this. */
  private String unquarantined(int id, View view) {
    Set<Integer> relations = new TreeSet<>(Set.of(id));
    difference.after().parents().stream()
        .filter(parent -> parent.id() == id)
        .forEach(parent -> relations.addAll(parent.members()));
    return "AND (SELECT tidemark.complete(%s, '{%s}'))\n"
        .formatted(
            Sql.literal(view.schema() + "." + view.name()),
            relations.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  private static boolean isExtendedBy(View old, View next, Set<Integer> brokenTypes) {
    return old.columns().size() <= next.columns().size()
        && IntStream.range(0, old.columns().size())
            .allMatch(
                i ->
                    old.columns().get(i).isSameAs(next.columns().get(i))
                        && !brokenTypes.contains(old.columns().get(i).typeOid()));
  }

  /** In two steps, since a head may skip revisions, and so see two names swapped. */
  private static void rename(
      int id, View old, View next, List<String> aside, List<String> inPlace) {
    String moving = "_tm_moving_" + Integer.toUnsignedString(id);
    if (!old.qualified().equals(next.qualified())) {
      aside.add("ALTER VIEW %s RENAME TO %s".formatted(old.qualified(), moving));
      inPlace.add(
          "CREATE SCHEMA IF NOT EXISTS %2$s; ALTER VIEW %1$s.%3$s SET SCHEMA %2$s; ALTER VIEW %2$s.%3$s RENAME TO %4$s"
              .formatted(
                  Sql.name(old.schema()), Sql.name(next.schema()), moving, Sql.name(next.name())));
    }
    String rename = "ALTER VIEW " + next.qualified() + " RENAME ";
    List<String> second = new ArrayList<>();
    for (int i = 0; i < old.columns().size(); i++) {
      String from = Sql.name(old.columns().get(i).name());
      String to = Sql.name(next.columns().get(i).name());
      if (!from.equals(to)) {
        inPlace.add(rename + from + " TO _tm_moving_" + i);
        second.add(rename + "_tm_moving_" + i + " TO " + to);
      }
    }
    inPlace.addAll(second);
  }

  /** A table that others inherit from is shown by its parent's view. */
  private Map<Integer, View> viewsOf(Catalog catalog) {
    Map<Integer, View> views = new LinkedHashMap<>();
    for (Table table : catalog.tables()) {
      if (changed.contains(table.id())) {
        List<Shown> columns = new ArrayList<>(shown(table.columns()));
        for (Table.Computed each : table.computed()) {
          columns.add(
              each.place(),
              new Shown(
                  each.number(), each.type() + each.collationOid(), each.typeOid(), each.name()));
        }
        views.put(
            table.id(),
            new View(
                table.schema(),
                table.name(),
                columns,
                (readable, shardGuard) -> new TableView(table).create(readable + shardGuard)));
      }
    }
    for (Parent parent : catalog.parents()) {
      if (changed.contains(parent.id())) {
        ParentView layout = new ParentView(parent, catalog);
        views.put(
            parent.id(),
            new View(parent.schema(), parent.name(), shown(parent.columns()), layout::view));
      }
    }
    return views;
  }

  private static List<Shown> shown(List<Table.Column> columns) {
    return columns.stream()
        .map(
            each ->
                new Shown(
                    each.number(), each.type() + each.collationOid(), each.typeOid(), each.name()))
        .toList();
  }
}
