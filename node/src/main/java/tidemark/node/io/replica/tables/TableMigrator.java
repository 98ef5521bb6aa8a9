package tidemark.node.io.replica.tables;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import tidemark.core.Problem;
import tidemark.core.apply.StagedChanges;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.quarantine.TableFailureException;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;
import tidemark.core.tables.Generation;
import tidemark.core.tables.Renewals;
import tidemark.core.tables.wire.TargetTable;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.MadeCatalogs;
import tidemark.node.io.replica.ddl.RetiredObjects;
import tidemark.node.io.replica.ddl.ReversibleScript;
import tidemark.node.io.replica.quarantine.ContainedChange;
import tidemark.node.io.replica.quarantine.QuarantineTable;

/**
 * Makes schema changes to real tables, in the caller's transaction. A relation for which that fails
 * is quarantined, and one that gets new rows leaves quarantine. It remembers what the copy has, so
 * it must not be used after a rollback.
 */
public final class TableMigrator {
  private static final String CHANGE = "SELECT * FROM tidemark_data.change_tables(?, ?, ?)";

  /** A schema change, and the commit that it belongs to. */
  public record Change(SchemaChange change, Lsn commit) {}

  /** One change as it is to be made. */
  private record Step(RealSchema after, String script, MadeCatalogs.Made record) {
    Set<Integer> touched() {
      return record.touched();
    }
  }

  private final Session session;
  private final boolean hasVirtualColumns;
  private final MadeCatalogs catalogs;
  private final QuarantineTable quarantine;
  private final Map<Integer, TargetTable> targets = new ConcurrentHashMap<>();
  private final Map<Integer, TargetTable> nextTargets = new ConcurrentHashMap<>();

  /** Statements that no later schema change depends on, and that wait for {@link #queueRecords}. */
  private final StringBuilder unstored = new StringBuilder();

  private final EarlyLabels earlyLabels;
  private final List<UserType> relabelled = new ArrayList<>();
  private CatalogVersions.Entry latest;
  private RealSchema schema;
  private List<QuarantinedRelation> quarantined;
  private int touchedRelations;
  private boolean evictsReaders;

  public TableMigrator(Session session, EarlyLabels earlyLabels) throws SQLException {
    this.earlyLabels = earlyLabels;
    this.session = session;
    hasVirtualColumns = TablesLayout.hasVirtualColumns(session);
    catalogs = new MadeCatalogs(session);
    quarantine = new QuarantineTable(session);
    latest = new CatalogVersions(session).latest();
    schema = new RealSchema(latest.catalog(), readRenewals());
    quarantined = quarantine.inForce();
    session.list(
        "SELECT id, relation::oid::int4 FROM tidemark_data.real_table",
        row -> targets.put(row.getInt(1), TargetTable.of(row.getInt(2))));
  }

  private Set<Integer> readRenewals() throws SQLException {
    Map<Integer, Integer> generations = new HashMap<>();
    session.list(
        "SELECT id, coalesce(generation::oid::int4, 0) FROM tidemark_data.renewal",
        row -> generations.put(row.getInt(1), row.getInt(2)));
    nextTargets.keySet().removeIf(id -> generations.getOrDefault(id, 0) == 0);
    Maps.filterValues(generations, oid -> oid != 0)
        .forEach((id, oid) -> nextTargets.put(id, TargetTable.of(oid)));
    return generations.keySet();
  }

  /** See {@code SiteLayout.restorable}. The trial makes way for any schema change. */
  static Set<Integer> restorable(Session session, Set<Integer> relations) throws SQLException {
    new CatalogVersions(session).beginHoldingOffChanges();
    TableMigrator migrator = new TableMigrator(session, new EarlyLabels());
    SchemaChange.Outcome unchanged = new SchemaChange.Outcome(migrator.source(), Set.of());
    Change none = new Change(new SchemaChange.Truncate(List.of()), migrator.latest.since());
    Set<Integer> restorable = new HashSet<>(relations);
    restorable.removeAll(migrator.contain(none, unchanged, relations).reductions().keySet());
    session.execute("ROLLBACK");
    return restorable;
  }

  public Catalog source() {
    return latest.source();
  }

  public List<QuarantinedRelation> quarantined() {
    return quarantined;
  }

  /**
   * By the source's OID, where a table's rows go. It follows all changes, and any thread may read.
   */
  public Map<Integer, TargetTable> targets() {
    return targets;
  }

  /** The same for the next generations of the tables that are {@link #renewing}. */
  public Map<Integer, TargetTable> nextTargets() {
    return nextTargets;
  }

  /** See {@link Renewals}. */
  public Set<Integer> renewing() {
    return schema.renewing();
  }

  /** How many relations this transaction has locked for a change. */
  public int touchedRelations() {
    return touchedRelations;
  }

  /** The enums that this transaction has given a label, which no row may have until it commits. */
  public List<UserType> relabelled() {
    return relabelled;
  }

  public void committed() {
    touchedRelations = 0;
    relabelled.clear();
  }

  public void quarantine(int table, Lsn from, String error) throws SQLException {
    quarantine.add(source(), table, from, error);
    quarantined = quarantine.inForce();
  }

  /**
   * {@code records} is a script to run with the changes, and {@link #queueRecords} has to follow
   * before the commit. If the caller {@code evictsReaders} meanwhile, it is given the time to end a
   * deadlock that way.
   */
  public void make(List<Change> changes, String records, boolean evictsReaders)
      throws SQLException {
    this.evictsReaders = evictsReaders;
    unstored.append(records);
    if (!quarantined.isEmpty() || !source().equals(latest.catalog()) || !tryTogether(changes)) {
      store();
      for (Change change : changes) {
        makeAlone(change);
      }
    }
    if (!renewing().isEmpty() || !nextTargets.isEmpty()) {
      for (int id : readRenewals()) {
        if (!nextTargets.containsKey(id) && !source().isStale(id)) {
          beginGeneration(source().table(id).orElseThrow());
        }
      }
    }
  }

  /** If that fails, the table is closed on this server, and resynced in place. */
  private void beginGeneration(Table table) throws SQLException {
    try {
      TargetTable next =
          new Generations(session).create(new Generation(0, table, Optional.of(table)), false);
      session.call(
          "UPDATE tidemark_data.renewal SET generation = ?::int4::oid WHERE id = ?",
          next.oid(),
          table.id());
      nextTargets.put(table.id(), next);
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      Problem problem = new Problem("cannot create new storage", Database.firstLine(e), "");
      throw new TableFailureException(table.id(), latest.since(), List.of(problem));
    }
  }

  /** Gives an empty table the generation that this transaction has filled. */
  public void takeOver(int table, TargetTable generation, boolean evictsReaders)
      throws SQLException {
    this.evictsReaders = evictsReaders;
    run(Generations.takingOver(table, generation), Set.of(table));
  }

  /** Queues the catalogs and records that the changes so far have left over. */
  public void queueRecords(Pipeline pipeline) throws SQLException {
    pipeline.add("SELECT tidemark_data.change_tables(?, '{}', false)", takeRecords());
  }

  private void store() throws SQLException {
    run(takeRecords(), Set.of());
  }

  private String takeRecords() {
    String script = unstored + catalogs.takeInsert();
    unstored.setLength(0);
    return script;
  }

  /** The usual way: all in one statement. Returns false if the server has rejected some of it. */
  private boolean tryTogether(List<Change> changes) throws SQLException {
    List<Step> steps = new ArrayList<>();
    RealSchema reached = schema;
    Catalog catalog = source();
    for (Change change : changes) {
      SchemaChange.Outcome outcome = change.change().applyTo(catalog);
      catalog = outcome.catalog();
      long number = latest.number() + steps.size() + 1;
      if (outcome.emptied().isEmpty() && catalog.sharesRelationsWith(reached.catalog())) {
        CatalogVersions.Entry entry = new CatalogVersions.Entry(number, change.commit(), catalog);
        steps.add(
            new Step(
                reached, "", new MadeCatalogs.Made(entry, change.change(), Set.of(), Set.of())));
        continue;
      }
      Step step =
          plan(reached, change, outcome, ReducedCatalog.of(outcome.catalog()), Set.of(), number);
      steps.add(step);
      reached = step.after();
    }
    Set<Integer> touched = new HashSet<>();
    steps.forEach(step -> touched.addAll(step.touched()));
    String script =
        steps.stream().map(Step::script).filter(it -> !it.isEmpty()).collect(joining(";\n"));
    try {
      if (!script.isEmpty()) {
        note(
            touched,
            query(session.guardedBy("SAVEPOINT together"), "; RELEASE together", script, touched));
      }
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      session.execute("ROLLBACK TO together; RELEASE together");
      return false;
    }
    record(steps);
    return true;
  }

  private void makeAlone(Change change) throws SQLException {
    SchemaChange.Outcome outcome = change.change().applyTo(source());
    List<QuarantinedRelation> due =
        quarantined.stream().filter(it -> !it.mayFailAgain(source(), outcome.catalog())).toList();
    Set<Integer> released = QuarantinedRelation.releasedBy(change.change(), outcome, due);
    ReducedCatalog made = contain(change, outcome, released);
    record(List.of(plan(schema, change, outcome, made, released, latest.number() + 1)));
    store();
    Set<Integer> failedAgain = made.reductions().keySet();
    quarantine.end(
        released.stream().filter(id -> !failedAgain.contains(id)).toList(), change.commit());
    quarantine.addReductions(made, change.commit());
    quarantined = quarantine.inForce();
  }

  /** Makes as much of the change as the server accepts, and returns what it then holds. */
  private ReducedCatalog contain(Change change, SchemaChange.Outcome outcome, Set<Integer> released)
      throws SQLException {
    ReducedCatalog wanted = present().restoring(released).withSource(outcome.catalog());
    long number = latest.number() + 1;
    Set<Integer> suspects = new HashSet<>(released);
    suspects.addAll(plan(schema, change, outcome, wanted, released, number).touched());
    Set<Integer> touched = new HashSet<>();
    ContainedChange.Ddl ddl =
        target -> {
          Step step = plan(schema, change, outcome, target, released, number);
          touched.addAll(step.touched());
          query(session, "", step.script(), step.touched());
        };
    ReducedCatalog made =
        new ContainedChange(session, ddl).make(wanted, latest.catalog(), () -> suspects);
    run("", touched);
    return made;
  }

  private ReducedCatalog present() {
    return ReducedCatalog.of(source(), latest.catalog(), quarantined);
  }

  private Step plan(
      RealSchema before,
      Change change,
      SchemaChange.Outcome outcome,
      ReducedCatalog target,
      Set<Integer> released,
      long number)
      throws SQLException {
    Catalog held = target.held();
    Set<Integer> failed = new HashSet<>(target.reductions().keySet());
    quarantined.forEach(each -> failed.add(each.id()));
    Renewals renewals =
        Renewals.after(before.renewing(), before.catalog(), change.change(), outcome, failed);
    RealSchema after = new RealSchema(held, renewals.renewing());
    // A stand-in is never altered, but made anew.
    Set<Integer> standIns = new HashSet<>(target.reductions().keySet());
    Set<Integer> replaced =
        new HashSet<>(quarantined.isEmpty() ? Set.of() : present().reductions().keySet());
    Set<Integer> differing = standIns.isEmpty() ? Set.of() : before.differingFrom(after);
    standIns.removeIf(id -> replaced.remove(id) && !differing.contains(id));
    replaced.addAll(standIns);
    Set<Integer> emptied = new HashSet<>(renewals.emptied());
    emptied.addAll(released);
    emptied.addAll(replaced);
    emptied.removeIf(
        id -> !after.has(id) || (!after.get(id).holdsRows() && !replaced.contains(id)));
    SchemaScript script =
        new SchemaScript(
            before,
            after,
            new SchemaScript.Effects(
                emptied,
                released,
                replaced,
                new Retyping(session, before, after, emptied).inPlace(),
                change.change().fills()),
            changeTypes(before.catalog(), held, new RetiredObjects(change.commit(), number)),
            hasVirtualColumns);
    CatalogVersions.Entry entry =
        new CatalogVersions.Entry(number, change.commit(), held, target.source());
    return new Step(
        after,
        script.text()
            + Generations.following(before.renewing(), renewals)
            + discardDeferred(before.catalog(), outcome),
        new MadeCatalogs.Made(
            entry,
            change.change(),
            Sets.union(emptied, renewals.finished()),
            Sets.union(script.touched(), renewals.finished())));
  }

  private String changeTypes(Catalog before, Catalog after, RetiredObjects retired) {
    if (before.types().equals(after.types())) {
      return "";
    }
    Map<Integer, UserType> known =
        before.types().stream().collect(Collectors.toMap(UserType::id, type -> type));
    StringBuilder script = new StringBuilder();
    for (UserType type : after.types()) {
      if (!type.equals(known.get(type.id()))) {
        script.append(RetiredObjects.yieldingTo(type));
        if (known.containsKey(type.id()) && !type.labels().isEmpty() && !earlyLabels.has(type)) {
          relabelled.add(type);
        }
      }
    }
    ReversibleScript steps = new ReversibleScript();
    retired.changeTypes(new CatalogDiff(before, after, Set.of()), earlyLabels::fullest, steps);
    return script + steps.forward() + ";\nUPDATE tidemark_data.shard SET sweep_is_due = true";
  }

  /** The changes that were set aside for a resync end with the rows that it has brought. */
  private static String discardDeferred(Catalog before, SchemaChange.Outcome outcome) {
    String streams =
        before.closed().keySet().stream()
            .filter(id -> outcome.emptied().contains(id) || outcome.catalog().table(id).isEmpty())
            .map(id -> Long.toString(StagedChanges.deferredStream(id)))
            .collect(joining(", "));
    return streams.isEmpty()
        ? ""
        : ";\nDELETE FROM tidemark_data.stage WHERE stream IN (" + streams + ")";
  }

  private void record(List<Step> steps) {
    if (!steps.isEmpty()) {
      steps.forEach(step -> catalogs.add(step.record()));
      latest = steps.get(steps.size() - 1).record().entry();
      schema = steps.get(steps.size() - 1).after();
    }
  }

  private void run(String script, Set<Integer> touched) throws SQLException {
    note(touched, query(session, "", script, touched));
  }

  private List<Map.Entry<Integer, Integer>> query(
      Session session, String afterwards, String script, Set<Integer> touched) throws SQLException {
    return session.list(
        CHANGE + afterwards,
        row -> Map.entry(row.getInt(1), row.getInt(2)),
        script,
        touched.stream().mapToInt(Integer::intValue).toArray(),
        evictsReaders);
  }

  private void note(Set<Integer> touched, List<Map.Entry<Integer, Integer>> found) {
    touchedRelations += touched.size();
    Set<Integer> gone = new HashSet<>(touched);
    for (Map.Entry<Integer, Integer> each : found) {
      gone.remove(each.getKey());
      targets.put(each.getKey(), TargetTable.of(each.getValue()));
    }
    gone.forEach(targets::remove);
  }
}
