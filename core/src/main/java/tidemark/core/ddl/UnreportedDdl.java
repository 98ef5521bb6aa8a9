package tidemark.core.ddl;

import static tidemark.core.ddl.QuickVersions.TYPES;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.ddl.DdlReport.Result;
import tidemark.core.ddl.RelationState.Flag;
import tidemark.core.ddl.RelationState.Kind;
import tidemark.core.ddl.SourceMessage.DroppedTable;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason.Cause;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.SourceSchemaState.Storage;
import tidemark.core.schema.SourceSchemaState.TrackedRelation;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;
import tidemark.core.source.AlteredObject;

/**
 * How the source's relations differ from a catalog. A difference that no trigger has reported came
 * about at an unknown LSN after the catalog's, so what it concerns must be closed from there on.
 */
public final class UnreportedDdl {

  private final CatalogDraft known;
  private final SchemaChange.Ddl outlines;
  private final Map<Integer, RelationState> present = new HashMap<>();
  private final Set<Integer> differing = new TreeSet<>();
  private final Set<Integer> withBrokenTypes = new TreeSet<>();

  /** These are closed whatever is reported. */
  private final Set<Integer> doubted = new TreeSet<>();

  private final Set<Integer> existing;

  /** The selected tables that the next commit makes without a report, and that are gone by now. */
  private final List<DroppedTable> vanishing = new ArrayList<>();

  /** Present if the report of an {@link SourceMessage.UnpublishedDrops} may lie ahead. */
  private Optional<Predicate<String>> selectsDropped = Optional.empty();

  /**
   * @param outlines those of the {@code examined} relations that exist and are replicated, in a
   *     snapshot that sees all of the catalog's commits
   * @param existing tables that are known to have been there already, perhaps outside the selection
   */
  public UnreportedDdl(
      Catalog catalog,
      Collection<Integer> examined,
      SchemaChange.Ddl outlines,
      Set<Integer> existing) {
    this.existing = existing;
    known = new CatalogDraft(catalog);
    this.outlines = outlines;
    outlines.relations().forEach(state -> present.put(state.id(), state));
    examined.stream().filter(this::differs).forEach(differing::add);
  }

  /** Takes a description of the catalog's types, as they are now. */
  public void compareTypes(Catalog catalog, SchemaChange.Ddl types) {
    SchemaChange.Outcome outcome = types.applyTo(catalog);
    withBrokenTypes.addAll(outcome.emptied());
    if (!withBrokenTypes.isEmpty()) {
      differing.add(TYPES);
    }
  }

  /**
   * A table has been dropped since the catalog's LSN, and may be one that the catalog never had.
   *
   * @param selects whether a table of that qualified name would be replicated
   */
  public void expectUnpublishedDrop(Predicate<String> selects) {
    selectsDropped = Optional.of(selects);
  }

  /** Whether more reports than these can change what has to be closed. */
  public boolean needsMoreThan(Set<DdlReport> reported) {
    return selectsDropped.isPresent() || !closing(reported).isEmpty();
  }

  /** The generated columns of these tables depend on something that has changed. */
  public void doubtValuesOf(Set<Integer> tables) {
    differing.addAll(tables);
    doubted.addAll(tables);
  }

  /**
   * While the triggers were off, a change may have been undone, or overwritten by a reported one.
   * So nothing that has {@code changed} is proven. Nor is any parent, since a child that came and
   * went leaves no trace.
   */
  public void doubtAfterLapse(Catalog catalog, Set<Integer> changed) {
    doubted.addAll(changed);
    catalog.parents().stream().map(ParentTable::id).forEach(doubted::add);
    if (changed.contains(TYPES)) {
      Set<Integer> types = catalog.types().stream().map(UserType::id).collect(Collectors.toSet());
      catalog.tables().stream()
          .filter(table -> table.uses(types))
          .map(Table::id)
          .forEach(doubted::add);
    }
  }

  /**
   * The commit that follows the catalog's LSN has altered this object without a report.
   *
   * @param isVanished whether a new table of that qualified name was selected, and is gone by now
   */
  public void doubtAltered(Catalog catalog, AlteredObject object, Predicate<String> isVanished) {
    doubted.addAll(object.parents());
    Set<Integer> types = withContainers(object.types());
    for (Table table : catalog.tables()) {
      if (table.uses(types)) {
        doubted.add(table.id());
      }
    }
    switch (object.kind()) {
      case TABLE, CHECKS -> doubted.add(object.id());
      case SCHEMA ->
          known.tracked.keySet().stream()
              .filter(id -> known.tracked.get(id).schemaId() == object.id())
              .forEach(doubted::add);
      case NEW_TABLE -> {
        if (known.tracked.keySet().containsAll(object.parents())
            && isVanished.test(object.schema() + "." + object.name())) {
          vanishing.add(
              new DroppedTable(object.id(), object.schemaId(), object.schema(), object.name()));
        }
      }
      case TYPE -> {}
    }
  }

  /** Takes the reports of one relation, which between them have to lead to its present state. */
  private boolean accountFor(List<DdlReport> reports, int id) {
    RelationState state = present.get(id);
    if (reports.stream().noneMatch(report -> report.leadsTo(state))) {
      return false;
    } else if (id == TYPES || known.tracked.containsKey(id)) {
      return true;
    }
    // A table that no report has made may have been made at any LSN. So may one that joins the
    // selection, but if another still has its name, it must not displace that one.
    boolean proven = !doubted.contains(id) && hasKnownOrigin(id, reports);
    return reports.stream().anyMatch(DdlReport::described) && (proven || isNameTaken(state));
  }

  /**
   * Whether a report will have the table resynced for a rewrite or a key that is no reported
   * command's doing. It has been wrong since some earlier LSN then.
   */
  private boolean showsEarlierChange(List<DdlReport> reports, int id) {
    if (!known.tracked.containsKey(id) || known.partitioned.contains(id)) {
      return false;
    }
    Storage before = known.tracked.get(id).storage();
    List<Result> results = reports.stream().flatMap(it -> it.result().stream()).toList();
    Set<Long> files = new HashSet<>(Set.of(before.filenode()));
    Set<Long> keys = new HashSet<>(Set.of(before.keyVersion()));
    boolean isResynced = false;
    for (Result result : results) {
      boolean empty = result.flags().contains(Flag.EMPTY);
      boolean keepsRows = empty || onlyMovesRows(result, before, results);
      if (keepsRows || result.flags().contains(Flag.OWN_FILE)) {
        isResynced |= !keepsRows;
        files.add(result.storage().filenode());
      }
      if (empty || result.flags().contains(Flag.NO_OLD_KEY)) {
        keys.add(result.storage().keyVersion());
      }
    }
    List<Long> formerFiles = reports.stream().flatMap(it -> it.formerFile().stream()).toList();
    return (isResynced && !files.containsAll(formerFiles))
        || results.stream()
            .map(Result::storage)
            .anyMatch(it -> !files.contains(it.filenode()) || !keys.contains(it.keyVersion()));
  }

  /** As {@link UnchangedRows#inStorage}, for reports whose order is not known. */
  private static boolean onlyMovesRows(Result result, Storage before, List<Result> all) {
    return !result.flags().contains(Flag.OWN_COLUMNS)
        && Stream.concat(Stream.of(before), all.stream().map(Result::storage))
            .anyMatch(
                other ->
                    other.filenode() != result.storage().filenode()
                        && other.columnsVersion() == result.storage().columnsVersion());
  }

  /** The tables with a broken type that none of these reported ids is a part of. */
  private List<Integer> withUnreportedTypes(Set<Integer> reported) {
    Set<Integer> altered = withContainers(reported);
    return withBrokenTypes.stream().filter(id -> !known.relations.get(id).uses(altered)).toList();
  }

  /** These types, and all that are made of them. */
  private Set<Integer> withContainers(Set<Integer> types) {
    Set<Integer> altered = new HashSet<>(types);
    for (UserType type : known.types.values()) {
      if (type.parts().stream().anyMatch(altered::contains)) {
        altered.add(type.id());
      }
    }
    return altered;
  }

  /** The tables that came without a report, and have gone. They get their names meanwhile. */
  private Optional<SchemaChange> addingVanished(
      Map<Integer, List<DdlReport>> reports, List<RelationState> moved) {
    List<RelationState> added = new ArrayList<>();
    Map<Integer, String> schemas = new TreeMap<>();
    Set<String> names = new HashSet<>();
    moved.forEach(it -> names.add(outlines.schemas().get(it.schemaId()) + "." + it.name()));
    List<DroppedTable> gone = new ArrayList<>(vanishing);
    for (List<DdlReport> ofOne : new TreeMap<>(reports).values()) {
      ofOne.stream()
          .flatMap(it -> it.drop().stream())
          .filter(table -> !hasKnownOrigin(table.id(), ofOne))
          .filter(table -> vanishing.stream().noneMatch(other -> other.id() == table.id()))
          .filter(
              table ->
                  selectsDropped.orElse(name -> false).test(table.schema() + "." + table.name()))
          .forEach(gone::add);
    }
    for (DroppedTable table : gone) {
      boolean isNewSchema = !known.schemas.containsKey(table.schemaId());
      if (!known.tracked.containsKey(table.id())
          && !(isNewSchema && known.schemas.containsValue(table.schema()))
          && !isNameTaken(
              known.schemas.getOrDefault(table.schemaId(), table.schema()), table.name())
          && names.add(table.schema() + "." + table.name())) {
        added.add(RelationState.named(table.id(), table.schemaId(), table.name()));
        if (isNewSchema) {
          schemas.put(table.schemaId(), table.schema());
        }
      }
    }
    return added.isEmpty() ? Optional.empty() : Optional.of(outlines.reducedTo(added, schemas));
  }

  /**
   * The tables whose drop is among these reports, and closes nothing. Capture may pass their
   * creation before their drop, so the next look has to count them as existing.
   */
  public Set<Integer> harmlessDrops(Set<DdlReport> reported) {
    Set<Integer> harmless = new HashSet<>();
    reported.stream()
        .collect(Collectors.groupingBy(DdlReport::id))
        .forEach(
            (id, reports) -> {
              if (reports.stream().anyMatch(it -> it.drop().isPresent())
                  && hasKnownOrigin(id, reports)) {
                harmless.add(id);
              }
            });
    return harmless;
  }

  private boolean hasKnownOrigin(int id, List<DdlReport> reports) {
    return existing.contains(id) || reports.stream().anyMatch(DdlReport::created);
  }

  /** False if the change adds tables that are gone by now, and so have no file. */
  public static boolean holdsAtPresent(SchemaChange change) {
    return !(change instanceof SchemaChange.Ddl ddl
        && ddl.relations().stream()
            .anyMatch(it -> it.kind() == Kind.TABLE && it.storage().filenode() == 0));
  }

  private boolean isNameTaken(RelationState state) {
    return isNameTaken(outlines.schemas().get(state.schemaId()), state.name());
  }

  private boolean isNameTaken(String schema, String name) {
    return known.relations.values().stream()
        .anyMatch(other -> other.name().equals(name) && other.schema().equals(schema));
  }

  public Set<Integer> differing() {
    return differing;
  }

  /**
   * What closes all that differs and was not reported, under its present name. Empty if that is so
   * already.
   */
  public List<SchemaChange> closing(Set<DdlReport> reported) {
    Map<Integer, List<DdlReport>> reports =
        reported.stream().collect(Collectors.groupingBy(DdlReport::id));
    Set<Integer> tables = new TreeSet<>(doubted);
    List<RelationState> moved = new ArrayList<>();
    Map<Integer, String> schemas = new TreeMap<>();
    for (int id : differing) {
      RelationState state = present.get(id);
      TrackedRelation tracked = known.tracked.get(id);
      if (showsEarlierChange(reports.getOrDefault(id, List.of()), id)) {
        tables.add(id);
      }
      if (accountFor(reports.getOrDefault(id, List.of()), id)) {
        continue;
      } else if (id == TYPES) {
        tables.addAll(withUnreportedTypes(reports.keySet()));
        continue;
      } else if (state == null) {
        tables.add(id);
        continue;
      }
      // A reported rename has its own LSN.
      if (isSchemaRenamed(state)
          && !(known.schemas.containsKey(state.schemaId())
              && reports.containsKey(state.schemaId()))) {
        schemas.put(state.schemaId(), outlines.schemas().get(state.schemaId()));
        tables.add(id);
      }
      if (tracked == null || hasMoved(state)) {
        moved.add(state);
      }
      if (tracked != null) {
        if (hasOtherParents(state)) {
          tables.addAll(tracked.parents());
          tables.addAll(state.parents());
        }
        if (isRenamed(state) || !hasKnownRows(state)) {
          tables.add(id);
        }
      }
    }
    List<SchemaChange> changes = close(tables, moved, schemas);
    addingVanished(reports, moved).ifPresent(changes::add);
    return changes;
  }

  /**
   * For when not all reports can be known. The triggers publish a new table if it is empty, so one
   * that is not published will be closed in any case, and its parents with it. So will one whose
   * rows are not proven.
   *
   * @param willGoOn whether capture can get to the present. Otherwise the replica stays as it is,
   *     and only the parents of new tables are closed.
   */
  public List<SchemaChange> closingWhateverIsReported(boolean willGoOn) {
    Set<Integer> tables = new TreeSet<>(doubted);
    if (willGoOn) {
      tables.addAll(withBrokenTypes);
      outlines.relations().stream()
          .filter(state -> known.tracked.containsKey(state.id()))
          .filter(state -> !Outlines.hasRowsOf(known.tracked.get(state.id()).storage(), state))
          .forEach(state -> tables.add(state.id()));
    }
    List<RelationState> added = new ArrayList<>();
    for (RelationState state : outlines.relations()) {
      if (!known.tracked.containsKey(state.id())
          && state.kind() == Kind.TABLE
          && state.storage().publishedAs() == 0) {
        state.parents().stream().filter(known.partitioned::contains).forEach(tables::add);
        if (willGoOn && !isNameTaken(state) && !isSchemaRenamed(state)) {
          added.add(state);
        }
      }
    }
    return close(tables, added, Map.of());
  }

  /** For WAL that shows each change of the catalogs itself, at its commit. */
  public List<SchemaChange> closingDoubted() {
    return close(doubted, List.of(), Map.of());
  }

  private List<SchemaChange> close(
      Set<Integer> relations, List<RelationState> moved, Map<Integer, String> schemas) {
    List<Integer> open =
        relations.stream()
            .filter(id -> known.tracked.containsKey(id) && !known.hasNothingToLose(id))
            .toList();
    List<SchemaChange> changes = new ArrayList<>();
    if (!open.isEmpty()) {
      changes.add(new SchemaChange.Close(open, Cause.UNSEEN_DDL, ""));
    }
    if (!moved.isEmpty() || !schemas.isEmpty()) {
      changes.add(outlines.reducedTo(moved, schemas));
    }
    return changes;
  }

  private boolean differs(int id) {
    RelationState state = present.get(id);
    TrackedRelation tracked = known.tracked.get(id);
    if (state == null || tracked == null) {
      return state != null || tracked != null;
    }
    return hasMoved(state) || isSchemaRenamed(state) || !hasKnownRows(state);
  }

  private boolean hasMoved(RelationState state) {
    return isRenamed(state) || hasOtherParents(state);
  }

  /** Also if it has left a parent and come back. */
  private boolean hasOtherParents(RelationState state) {
    TrackedRelation tracked = known.tracked.get(state.id());
    return !tracked.parents().equals(state.parents())
        || tracked.storage().parentsVersion() != state.storage().parentsVersion();
  }

  private boolean isRenamed(RelationState state) {
    return !state.name().equals(known.relations.get(state.id()).name())
        || state.schemaId() != known.tracked.get(state.id()).schemaId();
  }

  private boolean isSchemaRenamed(RelationState state) {
    return !outlines.schemas().get(state.schemaId()).equals(known.schemas.get(state.schemaId()));
  }

  private boolean hasKnownRows(RelationState state) {
    return Outlines.hasRowsOf(known.tracked.get(state.id()).storage(), state)
        && Outlines.columns(state)
            .equals(Outlines.columns(known.relations.get(state.id()).allColumns()));
  }
}
