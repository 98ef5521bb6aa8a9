package tidemark.core.ddl;

import static tidemark.core.ddl.QuickVersions.TYPES;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tidemark.core.ddl.RelationState.Flag;
import tidemark.core.ddl.RelationState.Kind;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason.Cause;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.SourceSchemaState.Storage;
import tidemark.core.schema.SourceSchemaState.TrackedRelation;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.core.schema.UserType;

/**
 * How the source's relations differ from a catalog. A difference that no trigger has reported came
 * about at an unknown LSN after the catalog's, so what it concerns must be closed from there on.
 */
public final class UnreportedDdl {
  private static final Pattern CREATES_TABLES =
      Pattern.compile("CREATE (TABLE.*|FOREIGN TABLE|SCHEMA)|SELECT INTO|IMPORT FOREIGN SCHEMA");

  /**
   * That a relation or a schema has changed.
   *
   * @param described whether the report would add the relation to a catalog that lacks it
   * @param created whether the command made the relation
   * @param result what became of the relation. A report that does not say so accounts for any
   *     state.
   */
  public record Report(int id, boolean described, boolean created, Optional<Result> result) {
    private Report(int id, boolean described) {
      this(id, described, false, Optional.empty());
    }

    private static Report of(String command, RelationState state) {
      return new Report(
          state.id(),
          state.isDescribed(),
          CREATES_TABLES.matcher(command).matches()
              && (state.has(Flag.OWN_COLUMNS) || state.columns().isEmpty()),
          Optional.of(state)
              .filter(it -> it.isDescribed() && !it.has(Flag.OUTLINE))
              .map(it -> new Result(digest(it), it.storage())));
    }

    private boolean leadsTo(RelationState state) {
      return result.isEmpty()
          || (state != null
              && result.get().digest() == digest(state)
              && hasRowsOf(result.get().storage(), state));
    }
  }

  /** A relation's state in a few bytes, since a migration can report thousands. */
  public record Result(int digest, Storage storage) {}

  private final CatalogDraft known;
  private final SchemaChange.Ddl outlines;
  private final Map<Integer, RelationState> present = new HashMap<>();
  private final Set<Integer> differing = new TreeSet<>();
  private final Set<Integer> withBrokenTypes = new TreeSet<>();

  /** These are closed whatever is reported. */
  private final Set<Integer> doubted = new TreeSet<>();

  private final Set<Integer> existing;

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

  /** What this message accounts for. */
  public static Set<Report> reportedIn(SourceMessage message) {
    Set<Report> reports = new HashSet<>();
    if (message instanceof SchemaChange.Ddl ddl && ddl.isFromTrigger()) {
      ddl.relations().forEach(state -> reports.add(Report.of(ddl.command(), state)));
      ddl.dropped().forEach(id -> reports.add(new Report(id, false)));
      ddl.schemas().keySet().forEach(id -> reports.add(new Report(id, false)));
      if (ddl.alteredTypes().size() + ddl.droppedTypes().size() + ddl.schemas().size() > 0) {
        reports.add(new Report(TYPES, true));
      }
    } else if (message instanceof SchemaChange.Republished republished) {
      reports.add(new Report(republished.table(), false));
    } else if (message instanceof SchemaChange.Close close && close.cause() == Cause.UNPUBLISHED) {
      close.tables().forEach(id -> reports.add(new Report(id, false)));
    }
    return reports;
  }

  /** Takes the reports of one relation, which between them have to lead to its present state. */
  private boolean accountFor(List<Report> reports, int id) {
    RelationState state = present.get(id);
    if (reports.stream().noneMatch(report -> report.leadsTo(state))) {
      return false;
    } else if (id == TYPES || known.tracked.containsKey(id)) {
      return true;
    }
    // A table that no report has made may have been made at any LSN. So may one that joins the
    // selection, but if another still has its name, it must not displace that one.
    boolean proven =
        !doubted.contains(id)
            && (existing.contains(id) || reports.stream().anyMatch(Report::created));
    return reports.stream().anyMatch(Report::described) && (proven || isNameTaken(state));
  }

  private boolean isNameTaken(RelationState state) {
    String schema = outlines.schemas().get(state.schemaId());
    return known.relations.values().stream()
        .anyMatch(other -> other.name().equals(state.name()) && other.schema().equals(schema));
  }

  public Set<Integer> differing() {
    return differing;
  }

  /**
   * What closes all that differs and was not reported, under its present name. Empty if that is so
   * already.
   */
  public List<SchemaChange> closing(Set<Report> reported) {
    Map<Integer, List<Report>> reports =
        reported.stream().collect(Collectors.groupingBy(Report::id));
    Set<Integer> tables = new TreeSet<>(doubted);
    List<RelationState> moved = new ArrayList<>();
    Map<Integer, String> schemas = new TreeMap<>();
    for (int id : differing) {
      RelationState state = present.get(id);
      TrackedRelation tracked = known.tracked.get(id);
      if (accountFor(reports.getOrDefault(id, List.of()), id)) {
        continue;
      } else if (id == TYPES) {
        tables.addAll(withBrokenTypes);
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
    return close(tables, moved, schemas);
  }

  /**
   * For when not all reports can be known. The triggers publish a new table if it is empty, so one
   * that is not published will be closed in any case, and its parents with it.
   *
   * @param addsTables whether such a table is added. Otherwise only its parents are closed.
   */
  public List<SchemaChange> closingWhateverIsReported(boolean addsTables) {
    Set<Integer> tables = new TreeSet<>(doubted);
    List<RelationState> added = new ArrayList<>();
    for (RelationState state : outlines.relations()) {
      if (!known.tracked.containsKey(state.id())
          && state.kind() == Kind.TABLE
          && state.storage().publishedAs() == 0) {
        state.parents().stream().filter(known.partitioned::contains).forEach(tables::add);
        if (addsTables && !isNameTaken(state) && !isSchemaRenamed(state)) {
          added.add(state);
        }
      }
    }
    return close(tables, added, Map.of());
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
    return hasRowsOf(known.tracked.get(state.id()).storage(), state)
        && outline(state).equals(outline(known.relations.get(state.id()).allColumns()));
  }

  private static boolean hasRowsOf(Storage before, RelationState state) {
    return state.storage().publishedAs() == before.publishedAs()
        && state.storage().keyVersion() == before.keyVersion()
        && UnchangedRows.inStorage(before, state);
  }

  private static int digest(RelationState state) {
    List<List<?>> columns = List.copyOf(outline(state));
    return Objects.hash(
        state.name(), state.schemaId(), state.parents(), state.storage().parentsVersion(), columns);
  }

  private static Set<List<?>> outline(RelationState state) {
    return outline(state.columns().stream().map(RelationState.ColumnState::column).toList());
  }

  /** An outline gives a type that is not built in as text. */
  private static Set<List<?>> outline(List<Table.Column> columns) {
    Set<List<?>> outline = new LinkedHashSet<>();
    for (Table.Column column : columns) {
      boolean builtIn = TypeOid.isBuiltIn(column.typeOid());
      outline.add(
          List.of(column.number(), column.name(), builtIn ? column.typeOid() : TypeOid.TEXT));
    }
    return outline;
  }
}
