package tidemark.node.io.replica.versions.ddl;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.RetiredObjects;
import tidemark.node.io.replica.ddl.ReversibleScript;
import tidemark.node.io.replica.storage.GeneratedColumnCheck;
import tidemark.node.io.replica.storage.SafeDrop;
import tidemark.node.io.replica.storage.TrustedNames;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.TaggedRows;
import tidemark.node.io.replica.versions.view.Attachments;
import tidemark.node.io.replica.versions.view.FreedColumns;
import tidemark.node.io.replica.versions.view.FreedNames;
import tidemark.node.io.replica.versions.view.ReaderViews;
import tidemark.node.io.replica.versions.view.ShardView;
import tidemark.node.io.replica.versions.view.StoragePolicy;
import tidemark.node.io.replica.versions.write.WriteSql;

/** Takes a copy's storage and views from one catalog to the next, or back. */
final class StorageMigration {
  /** Up to this size, a table is emptied on the spot, while all channels wait. */
  private static final long SMALL_BYTES = 8 << 20;

  private static final String FINISH_RETIRING = "SELECT tidemark_data.finish_retiring(%d)";

  private final Session session;
  private final boolean behindHead;
  private final RetiredObjects retired;
  private final ReversibleScript steps = new ReversibleScript();
  private boolean changesViews = true;
  private boolean holdsNames = true;

  StorageMigration(Session session, boolean behindHead, RetiredObjects retired) {
    this.session = session;
    this.behindHead = behindHead;
    this.retired = retired;
  }

  /** For a promotion, which publishes nothing more, and needs its locks for many tables. */
  StorageMigration withoutPlaceholders() {
    holdsNames = false;
    return this;
  }

  /**
   * Works out which tables need new storage. A small one that is only emptied keeps its own, and
   * its rows are deleted by {@link #run}.
   */
  CatalogDiff plan(Catalog before, SchemaChange.Outcome outcome) throws SQLException {
    Catalog after = outcome.catalog();
    CatalogDiff plain = new CatalogDiff(before, after, Set.of());
    Set<Integer> renewed = new HashSet<>(outcome.emptied());
    for (int id : outcome.emptied()) {
      // Deleting is slower than new storage, but is in no reader's way.
      TableLayout layout = new TableLayout(after.table(id).orElseThrow());
      if (!plain.tables().contains(id)
          && !after.closed().containsKey(id)
          && isWithin(session, layout, SMALL_BYTES)) {
        steps.add(TaggedRows.revokeAll(layout.table()), "");
        steps.add(
            new WriteSql(layout, layout.parkedColumns(session)).deleteAll(retired.since()), "");
        renewed.remove(id);
      }
    }
    return renewed.isEmpty() ? plain : new CatalogDiff(before, after, renewed);
  }

  /** Returns the script that takes the storage back. */
  String run(CatalogDiff diff, Catalog shown, Map<Integer, Map<Integer, String>> fills)
      throws SQLException {
    suspendViews(shown, diff.after(), diff.views());
    String revert = changeStorage(diff, fills);
    DerivedObjects derived = new DerivedObjects();
    derived.add(diff);
    derived.create(session, diff.after());
    return revert;
  }

  /** The same, but it leaves all views as they are. See {@link ViewDeferral}. */
  String runUnderViews(CatalogDiff diff, Map<Integer, Map<Integer, String>> fills)
      throws SQLException {
    changesViews = false;
    return run(diff, Catalog.EMPTY, fills);
  }

  /** Runs the scripts that {@link #run} returned, the latest first. */
  void revert(CatalogDiff diff, List<String> scripts) throws SQLException {
    suspendViews(diff.before(), diff.before(), diff.views());
    execute(diff, String.join(";\n", scripts));
    DerivedObjects derived = new DerivedObjects();
    derived.addRoutines(diff);
    derived.create(session, diff.after());
  }

  /** On a single server, makes the views over storage that is about to change refuse readers. */
  void suspendViews(Catalog shown, Catalog next, Set<Integer> relations) throws SQLException {
    if (changesViews && !behindHead && !relations.isEmpty()) {
      ReaderViews.suspend(session, shown, next, relations);
    }
  }

  /** The middle of {@link #run}: the views are suspended, and the {@link DerivedObjects} follow. */
  String changeStorage(CatalogDiff diff, Map<Integer, Map<Integer, String>> fills)
      throws SQLException {
    FreedColumns.Earlier takenByTypes =
        behindHead ? FreedColumns.Earlier.NONE : new FreedNames(session).releaseForTypes(diff);
    if (!behindHead) {
      Attachments.note(session, diff, retired.since(), table -> new TableLayout(table).versions());
    }
    settleTags(diff);
    retired.changeTypes(diff, steps);
    Map<Integer, Table> before = diff.before().tablesById();
    Map<Integer, Table> after = diff.after().tablesById();
    for (int id : diff.tables()) {
      if (before.containsKey(id) && after.containsKey(id) && !diff.renewed().contains(id)) {
        alter(before.get(id), after.get(id), fills.getOrDefault(id, Map.of()));
        continue;
      }
      if (before.containsKey(id)) {
        retire(new TableLayout(before.get(id)), !after.containsKey(id));
      } else {
        steps.add(FINISH_RETIRING.formatted(id), "");
      }
      if (after.containsKey(id)) {
        TableLayout layout = new TableLayout(after.get(id));
        steps.add(layout.createStorage() + layout.indexes().key(), layout.drop());
        steps.add(new StoragePolicy(layout.table(), diff.after()).hold(), "");
      }
    }
    execute(diff, steps.forward());
    new FreedColumns(session).cover(takenByTypes, retired.since());
    return steps.backward();
  }

  /**
   * Deals with the rows that large transactions have written early. They are revoked by keys that
   * were saved as text, so that is done now wherever those might later not fit.
   */
  private void settleTags(CatalogDiff diff) {
    Map<Integer, Table> before = diff.before().tablesById();
    Map<Integer, Table> after = diff.after().tablesById();
    for (Table old : diff.tables().stream().filter(before::containsKey).map(before::get).toList()) {
      if (!after.containsKey(old.id()) || diff.renewed().contains(old.id())) {
        steps.add(TaggedRows.retire(old, retired.since()), "");
      } else if (!old.columns().equals(after.get(old.id()).columns())
          || !old.key().equals(after.get(old.id()).key())
          || old.uses(diff.brokenTypes())
          || diff.after().closed().containsKey(old.id())) {
        steps.add(TaggedRows.revokeAll(old), "");
      }
    }
  }

  /** Gives a single server's readers the new names and columns. With shards, the head does that. */
  void show(CatalogDiff diff) throws SQLException {
    show(diff, Map.of());
  }

  /** The same after several transactions: some relations are readable from an earlier commit. */
  void show(CatalogDiff diff, Map<Integer, Lsn> lastChanges) throws SQLException {
    if (!diff.tables().isEmpty()) {
      session.execute(StoragePolicy.releaseHolds());
    }
    if (!behindHead) {
      ReaderViews views = new ReaderViews(diff);
      FreedColumns.Earlier earlier = views.reclaimFreedNames(session);
      views.freeNames(session);
      IntFunction<Lsn> since = id -> lastChanges.getOrDefault(id, retired.since());
      views.keepEarlierLsns(session, since);
      session.execute(String.join(";\n", views.create(since, "")));
      views.reattachDependents(session);
      if (holdsNames) {
        views.holdFreedNames(session, earlier, retired.since());
      }
    }
  }

  /** Runs a script that changes the storage. The changed tables lose their routines. */
  private void execute(CatalogDiff diff, String script) throws SQLException {
    Set<Integer> changed = diff.tables();
    if (changed.isEmpty() && script.isEmpty()) {
      return;
    }
    Lsn since = retired.since();
    List<String> all = new ArrayList<>();
    List<String> ofDropped = new ArrayList<>();
    for (Table table : diff.before().tables()) {
      if (changed.contains(table.id())) {
        if (changesViews && behindHead) {
          (diff.after().table(table.id()).isEmpty() ? ofDropped : all)
              .add(new ShardView(table).endingAt(since));
        }
        all.add(new TableLayout(table).routines().drop());
      }
    }
    all.add(script);
    all.addAll(ofDropped);
    for (Table table : diff.after().tables()) {
      StoragePolicy policy = new StoragePolicy(table, diff.after());
      if (changed.contains(table.id())
          && (policy.isNeeded() || new StoragePolicy(table, diff.before()).isNeeded())) {
        all.add(policy.replace());
      }
      if (changesViews && behindHead && changed.contains(table.id())) {
        all.add(new ShardView(table).create(diff.after(), since));
      }
    }
    session.execute(String.join(";\n", all));
  }

  /** If no other storage needs its names, it stays in place for the sweep. */
  private void retire(TableLayout layout, boolean canWait) {
    int id = layout.table().id();
    ReversibleScript moves = canWait ? new ReversibleScript() : steps;
    retired.retire("TABLE", id, List.of(layout.versions(), layout.current(), layout.undo()), moves);
    if (canWait) {
      steps.add(
          "INSERT INTO tidemark_data.retiring VALUES (%d, %s, %d, %s)"
              .formatted(
                  id,
                  Sql.literal(layout.versions()),
                  retired.since().bits(),
                  Sql.literal(moves.forward())),
          FINISH_RETIRING.formatted(id) + ";\n" + moves.backward());
    }
  }

  private void alter(Table before, Table after, Map<Integer, String> fills) {
    TableLayout old = new TableLayout(before);
    TableLayout layout = new TableLayout(after);
    String checks =
        TrustedNames.inTypesOf(after.columns())
            + TrustedNames.inKeyOf(after)
            + new GeneratedColumnCheck(after).ofAll();
    if (!checks.isEmpty()) {
      steps.add(checks, "");
    }
    for (String kind : List.of("versions", "current", "undo", "digest")) {
      if (!old.name(kind).equals(layout.name(kind))) {
        String rename = "ALTER TABLE IF EXISTS %s RENAME TO %s";
        steps.add(
            rename.formatted(old.object(kind), layout.name(kind)),
            rename.formatted(layout.object(kind), old.name(kind)));
      }
    }
    boolean reindex =
        before.isKeyless()
            && (!after.isKeyless() || !digestedTypes(old).equals(digestedTypes(layout)));
    String dropDigest =
        "SELECT tidemark_data.discard_index(%s)".formatted(Sql.literal(layout.object("digest")));
    if (reindex) {
      Table renamed = before.named(after.schema(), after.name());
      steps.add(dropDigest, new TableLayout(renamed).indexes().key());
    }
    for (Table.Column column : before.columns()) {
      String name = after.column(column.number()).map(Table.Column::name).orElse("");
      if (name.isEmpty()) {
        name = retired.parked(column);
      }
      renameColumn(layout, column.name(), name);
    }
    addAndWiden(before, layout, fills);
    if (reindex) {
      steps.add(
          layout.indexes().key(), after.isKeyless() ? dropDigest : layout.indexes().dropKey());
    }
  }

  private void renameColumn(TableLayout layout, String from, String to) {
    if (!from.equals(to)) {
      String rename = "ALTER TABLE " + layout.versions() + " RENAME %s TO %s";
      steps.add(
          rename.formatted(Sql.name(from), Sql.name(to)),
          rename.formatted(Sql.name(to), Sql.name(from)));
    }
  }

  /** A widening is not taken back: that would take a scan, and the wider column does no harm. */
  private void addAndWiden(Table before, TableLayout layout, Map<Integer, String> fills) {
    String alter = "ALTER TABLE " + layout.versions() + " ";
    List<String> casts = new ArrayList<>();
    boolean hasSuspendedChecks = false;
    for (Table.Column column : layout.table().columns()) {
      String name = Sql.name(column.name());
      Optional<Table.Column> earlier = before.column(column.number());
      if (!TypeOid.isBuiltIn(column.typeOid())
          && earlier.filter(old -> old.type().equals(column.type())).isEmpty()) {
        steps.add("SELECT tidemark_data.suspend_checks(), tidemark_data.guard_domains(false)", "");
        hasSuspendedChecks = true;
      }
      if (earlier.isEmpty()) {
        String fill =
            Optional.ofNullable(fills.get(column.number())).map(Sql::literal).orElse("NULL");
        steps.add(
            "%1$s ADD %2$s %3$s DEFAULT %4$s; %1$s ALTER %2$s DROP DEFAULT"
                .formatted(alter, name, column.type(), fill),
            SafeDrop.ofColumn(layout.versions(), column.name()));
      } else if (!earlier.get().type().equals(column.type())) {
        casts.add("ALTER %1$s TYPE %2$s USING %1$s::%2$s".formatted(name, column.type()));
      }
    }
    if (!casts.isEmpty()) {
      steps.add(
          "SELECT tidemark_data.retype(%s, %s)"
              .formatted(Sql.literal(layout.versions()), Sql.literal(String.join(", ", casts))),
          "");
    }
    if (hasSuspendedChecks) {
      steps.add("SELECT tidemark_data.guard_domains(true)", "");
    }
  }

  private static List<String> digestedTypes(TableLayout layout) {
    return layout.keyMatch().digestedColumns().stream()
        .map(column -> column.number() + column.type())
        .toList();
  }

  static boolean isWithin(Session session, TableLayout layout, long bytes) throws SQLException {
    return session.queryBoolean(
        "SELECT pg_table_size(to_regclass(?)) <= ?", layout.current(), bytes);
  }
}
