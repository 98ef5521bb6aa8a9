package tidemark.node.io.replica.versions.view;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.NestedTypes;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.ReadLimit;
import tidemark.core.schema.ReadLimits;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.core.schema.UserType;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.versions.view.ViewShape.Shown;

/**
 * The views that readers use, on a single server or a head, across one change of catalog. Those
 * that only gain or rename columns are changed in place. The others are recreated, with the
 * privileges that they had, and {@link FormerViews} keeps alive what users have built on them.
 */
public final class ReaderViews {
  /** What a view is set aside under if its table is gone, and was known only by its name. */
  static final int NO_RELATION = 0;

  private static final String IN_PLACE_OR_ANEW =
      "BEGIN EXECUTE %s; EXCEPTION WHEN invalid_table_definition THEN EXECUTE %s; END";

  /** A row of {@code old-views.sql}. */
  private record Existing(
      String view,
      String schema,
      String name,
      List<String> columns,
      boolean returns,
      boolean used) {}

  /** Views are changed between its two statements, in one transaction; see {@code names.sql}. */
  private record Schemas(String argument) {
    static Schemas of(Stream<ViewShape> views) {
      return new Schemas(
          views
              .map(view -> Sql.literal(view.schema()))
              .distinct()
              .collect(Collectors.joining(", ", "(ARRAY[", "]::name[])")));
    }

    String hold() {
      return "SELECT tidemark_data.hold_schemas" + argument;
    }

    String requireSame() {
      return "SELECT tidemark_data.require_same_schemas" + argument;
    }
  }

  private final CatalogDiff diff;
  private final NestedTypes nestedTypes;
  private final NameClaims claims;
  private final Set<Integer> changed;
  private final Map<Integer, ViewShape> before;
  private final Map<Integer, ViewShape> after;
  private final Map<Integer, Lsn> floors = new HashMap<>();
  private final Map<Integer, AddedColumns> added = new HashMap<>();
  private final List<String> grants = new ArrayList<>();

  /** These wait for {@link #create}: until then a type that is on its way out may have the name. */
  private final List<String> claimingNames = new ArrayList<>();

  public ReaderViews(CatalogDiff diff) {
    this.diff = diff;
    nestedTypes = new NestedTypes(diff.after().types());
    claims = new NameClaims(diff.after());
    changed = diff.views();
    before = ViewShape.viewsOf(diff.before(), changed);
    after = ViewShape.viewsOf(diff.after(), changed);
  }

  /**
   * Whether a type is about to be made under the name of a view, whose table the same transaction
   * has dropped or renamed. The views then cannot wait for that transaction's end.
   */
  public static boolean holdsNameOfNewType(Session session, CatalogDiff diff) throws SQLException {
    String[] names = newTypes(diff).stream().map(UserType::name).toArray(String[]::new);
    return names.length > 0
        && session.queryBoolean(
            "SELECT EXISTS (SELECT FROM unnest(?::text[]) name JOIN pg_class ON oid = to_regclass(name)"
                + " WHERE relkind = 'v' AND oid NOT IN (SELECT view FROM tidemark_data.freed_names"
                + " UNION ALL SELECT cover FROM tidemark_data.covers WHERE NOT tidemark.is_replicated_view(covered)))",
            (Object) names);
  }

  static List<UserType> newTypes(CatalogDiff diff) {
    List<UserType> added = new ArrayList<>(diff.after().types());
    added.removeAll(Set.copyOf(diff.before().types()));
    return added.stream().filter(UserType::own).toList();
  }

  /**
   * Has the views of these relations refuse all readers, under their names and with their columns.
   *
   * @param shown the catalog that the views were made for
   * @param next the one that the storage is changed to
   */
  public static void suspend(Session session, Catalog shown, Catalog next, Set<Integer> relations)
      throws SQLException {
    Map<Integer, ViewShape> views = ViewShape.viewsOf(shown, relations);
    leaveParentsToTheirReaders(session, shown, next, relations, views);
    List<String> names = views.values().stream().map(ViewShape::qualified).toList();
    if (names.size() > 1) {
      lock(session, names);
    }
    if (!names.isEmpty()) {
      session.execute(String.join(";\n", suspensions(session, names)));
    }
  }

  /** On a head, before {@link #lock}. */
  public void leaveParentsToTheirReaders(Session session) throws SQLException {
    leaveParentsToTheirReaders(session, diff.before(), diff.after(), changed, before);
  }

  private static void leaveParentsToTheirReaders(
      Session session,
      Catalog shown,
      Catalog next,
      Set<Integer> relations,
      Map<Integer, ViewShape> views)
      throws SQLException {
    for (ParentTable parent : shown.parents()) {
      if (relations.contains(parent.id())
          && parent.members().stream()
              .noneMatch(id -> relations.contains(id) && next.table(id).isPresent())) {
        leaveToItsReaders(session, views.get(parent.id()));
      }
    }
  }

  /** No storage is altered under this view, so its readers need not be waited for. */
  private static void leaveToItsReaders(Session session, ViewShape view) throws SQLException {
    if (session.queryBoolean("SELECT tidemark_data.may_step_aside(?)", view.qualified())) {
      Schemas schemas = Schemas.of(Stream.of(view));
      List<String> script = new ArrayList<>(List.of(schemas.hold()));
      script.add("SELECT tidemark_data.step_aside(%s)".formatted(Sql.literal(view.qualified())));
      script.addAll(ViewShape.privileges(session, view.qualified(), view.columns(), view));
      script.add(schemas.requireSame());
      session.execute(String.join(";\n", script));
    }
  }

  /**
   * On a single server, before {@link #create}: finds what the views can still show of earlier
   * LSNs.
   */
  public void keepEarlierLsns(Session session, IntFunction<Lsn> since) throws SQLException {
    added.putAll(AddedColumns.of(session, diff));
    keepEarlierMembers(session, since);
  }

  /** The same for parents alone, which is all that a head can do. */
  public void keepEarlierMembers(Session session, IntFunction<Lsn> since) throws SQLException {
    for (ParentTable parent : diff.after().parents()) {
      int id = parent.id();
      if (changed.contains(id)) {
        Attachments.of(session, id, since.apply(id))
            .ifPresent(
                found -> {
                  after.put(id, ViewShape.viewOf(parent, diff.after(), found));
                  floors.put(id, found.floor());
                });
      }
    }
  }

  /**
   * For a database that is refilled, where a view is known only by its name. Returns statements
   * that make the views whose names will be used again refuse readers until {@link #replace}, and
   * that remove the others.
   */
  public List<String> clear(Session session) throws SQLException {
    List<String> script = new ArrayList<>();
    for (Existing old : existing(session)) {
      if (!old.returns() && !old.used()) {
        script.add("DROP VIEW " + old.view());
      } else {
        String aside = FormerViews.setAside(NO_RELATION, old.schema(), old.name(), List.of());
        script.add(
            suspensions(session, List.of(old.view())).get(0)
                + (old.returns() ? "" : ";\n" + aside));
      }
    }
    return script;
  }

  /**
   * For a database that is refilled. A view is reused by its name, so this returns statements that
   * take its grants away if another table or column has taken that name on the source.
   *
   * @param shown the catalog that the views were made for
   */
  public List<String> revokeWhereNamesMoved(Session session, Catalog shown) throws SQLException {
    Map<String, Integer> heirs = new HashMap<>();
    after.forEach((id, view) -> heirs.put(view.qualified(), id));
    List<String> script = new ArrayList<>();
    for (Map.Entry<Integer, ViewShape> old :
        ViewShape.viewsOf(shown, Set.copyOf(ReducedCatalog.relations(shown))).entrySet()) {
      Integer heir = heirs.get(old.getValue().qualified());
      if (heir == null) {
        continue;
      }
      Map<String, Integer> numbers =
          after.get(heir).columns().stream().collect(Collectors.toMap(Shown::name, Shown::number));
      String[] moved =
          old.getValue().columns().stream()
              .filter(column -> numbers.getOrDefault(column.name(), 0) != column.number())
              .map(Shown::name)
              .toArray(String[]::new);
      boolean isAnotherTable = !heir.equals(old.getKey());
      if (isAnotherTable || moved.length > 0) {
        script.addAll(
            session.texts(
                Sql.load(ReaderViews.class, "revoke-grants.sql"),
                old.getValue().schema(),
                old.getValue().name(),
                moved,
                isAnotherTable));
      }
    }
    return script;
  }

  /**
   * One transaction for each view, which leaves no moment in which its name is unknown, and keeps
   * its privileges and what users have built on it. {@link #reattachAfterReplacing} has to follow.
   */
  public Map<Integer, String> replace(Session session, IntFunction<Lsn> since) throws SQLException {
    Map<List<String>, Existing> existing = new HashMap<>();
    existing(session).forEach(old -> existing.put(List.of(old.schema(), old.name()), old));
    Map<Integer, String> scripts = new LinkedHashMap<>();
    for (Map.Entry<Integer, ViewShape> each : after.entrySet()) {
      ViewShape view = each.getValue();
      Existing old = existing.get(List.of(view.schema(), view.name()));
      String create = create(each.getKey(), since.apply(each.getKey()), "");
      if (old != null) {
        Map<String, Integer> numbers =
            view.columns().stream().collect(Collectors.toMap(Shown::name, Shown::number));
        List<Integer> columns =
            old.columns().stream().map(name -> numbers.getOrDefault(name, 0)).toList();
        List<String> anew =
            new ArrayList<>(
                List.of(
                    FormerViews.setAside(each.getKey(), old.schema(), old.name(), columns),
                    create));
        anew.addAll(ViewShape.privileges(session, old.view(), view.columns(), view));
        anew.add(
            "SELECT tidemark_data.grant_view_early(%d, %s)"
                .formatted(each.getKey(), Sql.literal(view.qualified())));
        create =
            "DO "
                + Sql.literal(
                    IN_PLACE_OR_ANEW.formatted(
                        Sql.literal(create), Sql.literal(String.join(";\n", anew))));
      } else {
        create = claims.claim(view.qualified()) + ";\n" + create;
      }
      Schemas schemas = Schemas.of(Stream.of(view));
      scripts.put(each.getKey(), String.join(";\n", schemas.hold(), create, schemas.requireSame()));
    }
    return scripts;
  }

  public void reattachAfterReplacing(Session session) throws SQLException {
    Set<Integer> relations = new HashSet<>(changed);
    relations.add(NO_RELATION);
    FormerViews formers = new FormerViews(session);
    session.call("SELECT tidemark_data.close_opened()");
    // During a sync, nothing refuses a REVOKE on a placeholder.
    formers.passOnGrants(relation -> false, successors(), false);
    formers.reattach(relations, successors());
  }

  private List<Existing> existing(Session session) throws SQLException {
    return session.list(
        Sql.load(ReaderViews.class, "old-views.sql"),
        row ->
            new Existing(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                List.of((String[]) row.getArray(4).getArray()),
                row.getBoolean(5),
                row.getBoolean(6)),
        (Object) after.values().stream().map(ViewShape::qualified).toArray(String[]::new));
  }

  private static List<String> suspensions(Session session, List<String> views) throws SQLException {
    return session.texts(
        Sql.load(ReaderViews.class, "suspend.sql"), (Object) views.toArray(String[]::new));
  }

  /** Locks the views that are about to change, and nothing under them. */
  public void lock(Session session) throws SQLException {
    if (!before.isEmpty()) {
      lock(session, before.values().stream().map(ViewShape::qualified).toList());
    }
  }

  private static void lock(Session session, List<String> views) throws SQLException {
    session.call(
        "SELECT tidemark_data.lock_views(ARRAY(SELECT view FROM unnest(?::text[]) name, tidemark_data.view_under(name) view"
            + " WHERE tidemark.is_replicated_view(view)))",
        (Object) views.toArray(String[]::new));
  }

  /** Comes before {@link #freeNames}. */
  public FreedColumns.Earlier reclaimFreedNames(Session session) throws SQLException {
    FreedColumns.Earlier earlier =
        new FreedColumns(session)
            .uncover(
                Stream.concat(before.values().stream(), after.values().stream())
                    .map(ViewShape::qualified));
    new FreedNames(session).release(after.values().stream().map(ViewShape::qualified));
    return earlier;
  }

  /**
   * Comes last. Keeps the names of tables and columns that the change has taken away, until {@code
   * since} is published.
   */
  public void holdFreedNames(Session session, FreedColumns.Earlier earlier, Lsn since)
      throws SQLException {
    new FreedNames(session).hold(diff, since);
    new FreedColumns(session).cover(earlier, since);
  }

  /** Frees the old names, and the columns that are about to change. */
  public void freeNames(Session session) throws SQLException {
    passOnUsage(session);
    session.execute(schemas().hold());
    Set<Integer> broken = diff.brokenTypes();
    List<String> aside = new ArrayList<>();
    List<String> inPlace = new ArrayList<>();
    for (Map.Entry<Integer, ViewShape> each : before.entrySet()) {
      ViewShape old = each.getValue();
      Optional<ViewShape> next = Optional.ofNullable(after.get(each.getKey()));
      if (next.isPresent()
          && old.isExtendedBy(next.get(), broken)
          && !old.hasRetiredType(session)) {
        old.renameTo(next.get(), aside, inPlace);
        continue;
      }
      if (next.isPresent()) {
        grants.addAll(ViewShape.privileges(session, old.qualified(), old.columns(), next.get()));
      }
      List<Integer> numbers = old.columns().stream().map(Shown::number).toList();
      boolean absent = next.isEmpty() && isAbsent(each.getKey());
      aside.add(FormerViews.setAside(each.getKey(), old.schema(), old.name(), numbers, absent));
    }
    after.forEach(
        (id, view) -> {
          if (!before.containsKey(id) || !before.get(id).qualified().equals(view.qualified())) {
            claimingNames.add(claims.claim(view.qualified()));
          } else {
            // The schema's owner may have put something else in the view's place.
            aside.add(0, claims.displace(view.qualified()));
          }
        });
    claimingNames.addAll(inPlace);
    session.execute(String.join(";\n", aside));
  }

  /** For each schema with views that the source has renamed. */
  private void passOnUsage(Session session) throws SQLException {
    Map<String, String> renamed = new LinkedHashMap<>();
    for (Map.Entry<Integer, String> now : diff.after().source().schemas().entrySet()) {
      String name = now.getValue();
      String earlier = diff.before().source().schemas().getOrDefault(now.getKey(), name);
      if (!earlier.equals(name)
          && after.values().stream().anyMatch(view -> view.schema().equals(name))) {
        renamed.put(name, earlier);
      }
    }
    if (!renamed.isEmpty()) {
      session.call(
          Sql.load(ReaderViews.class, "pass-on-usage.sql"),
          renamed.keySet().toArray(String[]::new),
          renamed.values().toArray(String[]::new));
    }
  }

  /** Those that the new views are in, or come from. */
  private Schemas schemas() {
    return Schemas.of(
        Stream.concat(
            after.values().stream(),
            after.keySet().stream().map(before::get).filter(Objects::nonNull)));
  }

  /** Follows {@link #create}: leads users' own views from the views set aside to the new ones. */
  public void reattachDependents(Session session) throws SQLException {
    if (!changed.isEmpty()) {
      FormerViews formers = new FormerViews(session);
      formers.passOnGrants(this::isAbsent, successors(), true);
      formers.reattach(changed, successors());
      session.execute(schemas().requireSame());
    }
  }

  /** Whether the source has the relation, and the server could not create it in any form. */
  private boolean isAbsent(int relation) {
    return diff.after().closed().containsKey(relation)
        && !ReducedCatalog.relations(diff.after()).contains(relation);
  }

  private Map<Integer, FormerViews.Successor> successors() {
    Map<Integer, FormerViews.Successor> successors = new HashMap<>();
    after.forEach(
        (id, view) ->
            successors.put(
                id,
                new FormerViews.Successor(
                    view.qualified(),
                    view.columns().stream()
                        .collect(Collectors.toMap(Shown::number, Shown::name)))));
    return successors;
  }

  /**
   * Each view refuses a snapshot from before {@code since}, and any while it is closed.
   *
   * @param shardGuard a head's condition for its shards; empty on a single server
   */
  public List<String> create(Lsn since, String shardGuard) {
    return create(id -> since, shardGuard);
  }

  /** The same with an LSN for each relation. */
  public List<String> create(IntFunction<Lsn> since, String shardGuard) {
    List<String> script = new ArrayList<>(claimingNames);
    after.keySet().forEach(id -> script.add(create(id, since.apply(id), shardGuard)));
    script.addAll(grants);
    return script;
  }

  private String create(int id, Lsn since, String shardGuard) {
    ViewShape view = after.get(id);
    Lsn floor = diff.after().isClosed(id) ? Lsn.MAX : floors.getOrDefault(id, since);
    ViewConditions conditions =
        shardGuard.isEmpty()
            ? onServer(id, floor)
            : ViewConditions.onHead(
                readableOnHead(id, floor), shardGuard + moneyGuard(view.columns()));
    String name = Sql.literal(view.qualified());
    String create =
        view.create().apply(conditions)
            + "SELECT tidemark_data.require_own_view(%s);".formatted(name)
            + " SELECT tidemark_data.refuse_partial_dumps(%s)".formatted(name);
    // A head sends row locks on to its shards, which refuse them.
    return shardGuard.isEmpty()
        ? create + "; SELECT tidemark_data.forbid_row_locks(" + name + ")" + note(id, view, since)
        : create + note(id, view, since);
  }

  /** Has the view get the source's grants and policies; see {@code row-filter.sql}. */
  private String note(int id, ViewShape view, Lsn since) {
    record Limits(String table, List<ReadLimit> limits, boolean ownRowSecurity) {}
    ReadLimits all = diff.after().limits();
    Limits limits =
        new Limits(view.schema() + "." + view.name(), all.on(id), all.hasOwnRowSecurity(id));
    return "; SELECT tidemark_data.note_view(%d, %s, %d, %s)"
        .formatted(
            id,
            Sql.literal(view.qualified()),
            since.bits(),
            all.on(id).isEmpty() ? "NULL" : Sql.literal(Json.write(limits)));
  }

  /** A head's further condition for its shards, if the table has money at any depth. */
  public String moneyGuard(Table table) {
    return moneyGuard(ViewShape.shown(table.allColumns()));
  }

  private String moneyGuard(List<Shown> columns) {
    boolean hasMoney =
        columns.stream()
            .flatMap(column -> nestedTypes.builtInsOf(column.typeOid()).stream())
            .anyMatch(type -> type == TypeOid.MONEY || type == TypeOid.MONEY_ARRAY);
    return hasMoney ? "\n" + Sql.load(ReaderViews.class, "money-guard.sql") : "";
  }

  /** The relation must not be closed on this server, nor have changed since the snapshot. */
  private ViewConditions onServer(int id, Lsn floor) {
    Set<Integer> relations = new TreeSet<>(Set.of(id));
    diff.after().parents().stream()
        .filter(parent -> parent.id() == id)
        .forEach(parent -> relations.addAll(parent.members()));
    ViewShape view = after.get(id);
    return ViewConditions.onServer(
        view.schema() + "." + view.name(),
        relations,
        floor,
        added.getOrDefault(id, AddedColumns.NONE));
  }

  /** The conditions for a table's own rows on a head, whatever becomes of those that inherit it. */
  public String portionReadable(int id, Lsn since) {
    return exempt(id, after.get(id))
        + readableOnHead(id, diff.after().closed().containsKey(id) ? Lsn.MAX : since);
  }

  /** The conditions by which a head's view refuses a snapshot from before its table's change. */
  private String readableOnHead(int id, Lsn floor) {
    ViewShape view = after.get(id);
    String readable =
        "AND (SELECT tidemark.readable(%1$s, %2$d))\nAND tidemark.readable_planning(%1$s, %2$d)\n"
            .formatted(Sql.literal(view.schema() + "." + view.name()), floor.bits());
    return (floor.equals(Lsn.ZERO) ? "" : readable) + matchesLsn(id, view);
  }

  /**
   * The conditions that the source would show the reader all of the relation's rows and columns.
   */
  private String exempt(int id, ViewShape view) {
    StringBuilder conditions = new StringBuilder();
    for (ReadLimit limit : diff.after().limits().on(id)) {
      String arguments = exemptArguments(limit, view.schema() + "." + view.name());
      conditions.append(
          "AND tidemark_data.exempt_from_planning%1$s AND (SELECT tidemark_data.exempt_from%1$s)\n"
              .formatted(arguments));
    }
    return conditions.toString();
  }

  static String exemptArguments(ReadLimit limit, String table) {
    return "('%s', ARRAY[%s]::text[], %s)"
        .formatted(
            limit.kind(),
            limit.exempt().stream().map(Sql::literal).collect(Collectors.joining(", ")),
            Sql.literal(table));
  }

  private static String matchesLsn(int id, ViewShape view) {
    return "AND (SELECT tidemark.matches_lsn(%1$s, '%2$d')) AND tidemark.matches_lsn_planning(%1$s, '%2$d')\n"
        .formatted(Sql.literal(view.schema() + "." + view.name()), id);
  }
}
