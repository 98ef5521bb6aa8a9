package tidemark.core.ddl;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tidemark.core.ddl.RelationState.Kind;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason.Cause;
import tidemark.core.schema.SourceSchemaState.TrackedRelation;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;

/**
 * How the source's relations differ from a catalog. A difference that no trigger has reported came
 * about at an unknown LSN after the catalog's, so what it concerns must be closed from there on.
 */
public final class UnreportedDdl {
  /** Stands for all types among the ids of relations. */
  public static final int TYPES = 0;

  /**
   * That a relation or a schema has changed.
   *
   * @param described whether the report would add the relation to a catalog that lacks it
   */
  public record Report(int id, boolean described) {}

  private final CatalogDraft known;
  private final SchemaChange.Ddl outlines;
  private final Map<Integer, RelationState> present = new HashMap<>();
  private final Set<Integer> differing = new TreeSet<>();
  private final Set<Integer> withBrokenTypes = new TreeSet<>();

  /**
   * @param outlines those of the {@code examined} relations that exist and are replicated, in a
   *     snapshot that sees all of the catalog's commits
   */
  public UnreportedDdl(Catalog catalog, Collection<Integer> examined, SchemaChange.Ddl outlines) {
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

  /** What this message accounts for. */
  public static Set<Report> reportedIn(SourceMessage message) {
    Set<Report> reports = new HashSet<>();
    if (message instanceof SchemaChange.Ddl ddl && ddl.isFromTrigger()) {
      ddl.relations().forEach(state -> reports.add(new Report(state.id(), state.isDescribed())));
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

  private static boolean accountFor(Set<Report> reports, int id, boolean isKnown) {
    return reports.contains(new Report(id, true))
        || (isKnown && reports.contains(new Report(id, false)));
  }

  public Set<Integer> differing() {
    return differing;
  }

  /**
   * What closes all that differs and was not reported, under its present name. Empty if that is so
   * already.
   */
  public List<SchemaChange> closing(Set<Report> reported) {
    Set<Integer> tables = new TreeSet<>();
    List<RelationState> moved = new ArrayList<>();
    Map<Integer, String> schemas = new TreeMap<>();
    for (int id : differing) {
      RelationState state = present.get(id);
      TrackedRelation tracked = known.tracked.get(id);
      if (accountFor(reported, id, tracked != null)) {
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
          && !accountFor(reported, state.schemaId(), known.schemas.containsKey(state.schemaId()))) {
        schemas.put(state.schemaId(), outlines.schemas().get(state.schemaId()));
        tables.add(id);
      }
      if (tracked == null || hasMoved(state)) {
        moved.add(state);
      }
      if (tracked != null) {
        List<Integer> parents = tracked.parents();
        parents.stream().filter(it -> !state.parents().contains(it)).forEach(tables::add);
        state.parents().stream().filter(it -> !parents.contains(it)).forEach(tables::add);
        if (isRenamed(state) || !hasKnownRows(state)) {
          tables.add(id);
        }
      }
    }
    List<SchemaChange> changes = new ArrayList<>(close(tables));
    if (!moved.isEmpty() || !schemas.isEmpty()) {
      changes.add(outlines.reducedTo(moved, schemas));
    }
    return changes;
  }

  /**
   * For when not all reports can be known. The triggers publish a new partition, so one that is not
   * published will close its parent in any case.
   */
  public List<SchemaChange> closingWhateverIsReported() {
    Set<Integer> parents = new TreeSet<>();
    for (RelationState state : present.values()) {
      if (!known.tracked.containsKey(state.id())
          && state.kind() == Kind.TABLE
          && state.storage().publishedAs() == 0) {
        state.parents().stream().filter(known.partitioned::contains).forEach(parents::add);
      }
    }
    return close(parents);
  }

  private List<SchemaChange> close(Set<Integer> relations) {
    List<Integer> open =
        relations.stream()
            .filter(id -> known.tracked.containsKey(id) && !known.hasNothingToLose(id))
            .toList();
    return open.isEmpty() ? List.of() : List.of(new SchemaChange.Close(open, Cause.UNSEEN_DDL, ""));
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
    return isRenamed(state) || !known.tracked.get(state.id()).parents().equals(state.parents());
  }

  private boolean isRenamed(RelationState state) {
    return !state.name().equals(known.relations.get(state.id()).name())
        || state.schemaId() != known.tracked.get(state.id()).schemaId();
  }

  private boolean isSchemaRenamed(RelationState state) {
    return !outlines.schemas().get(state.schemaId()).equals(known.schemas.get(state.schemaId()));
  }

  private boolean hasKnownRows(RelationState state) {
    TrackedRelation tracked = known.tracked.get(state.id());
    Table table = known.relations.get(state.id());
    return state.storage().publishedAs() == tracked.storage().publishedAs()
        && UnchangedRows.inStorage(tracked.storage(), state)
        && outline(state.columns().stream().map(RelationState.ColumnState::column).toList())
            .equals(outline(table.allColumns()));
  }

  /** An outline gives a type that is not built in as text. */
  private static Set<List<?>> outline(List<Table.Column> columns) {
    Set<List<?>> outline = new HashSet<>();
    for (Table.Column column : columns) {
      boolean builtIn = TypeOid.isBuiltIn(column.typeOid());
      outline.add(
          List.of(column.number(), column.name(), builtIn ? column.typeOid() : TypeOid.TEXT));
    }
    return outline;
  }
}
