package tidemark.core.ddl;

import static tidemark.core.ddl.QuickVersions.TYPES;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.core.ddl.RelationState.Flag;
import tidemark.core.ddl.SourceMessage.DroppedTable;
import tidemark.core.schema.ClosureReason.Cause;
import tidemark.core.schema.SourceSchemaState.Storage;

/**
 * An event trigger's report that a relation, a type or a schema has changed.
 *
 * @param described whether the report would add the relation to a catalog that lacks it
 * @param created whether the command made the relation
 * @param result what became of the relation. A report that does not say so accounts for any state.
 * @param drop present if it was dropped without having been published
 * @param formerFile present if it only says from which file a table was rewritten. That accounts
 *     for nothing.
 */
public record DdlReport(
    int id,
    boolean described,
    boolean created,
    Optional<Result> result,
    Optional<DroppedTable> drop,
    Optional<Long> formerFile) {
  private static final Pattern CREATES_TABLES =
      Pattern.compile("CREATE (TABLE.*|FOREIGN TABLE|SCHEMA)|SELECT INTO|IMPORT FOREIGN SCHEMA");

  /** A relation's state in a few bytes, since a migration can report thousands. */
  public record Result(int digest, Storage storage, Set<Flag> flags) {}

  private DdlReport(int id, boolean described) {
    this(id, described, false, Optional.empty(), Optional.empty(), Optional.empty());
  }

  private DdlReport(SourceMessage.Rewriting it) {
    this(it.table(), false, false, Optional.empty(), Optional.empty(), Optional.of(it.filenode()));
  }

  private DdlReport(DroppedTable table) {
    this(table.id(), false, false, Optional.empty(), Optional.of(table), Optional.empty());
  }

  private static DdlReport of(String command, RelationState state) {
    return new DdlReport(
        state.id(),
        state.isDescribed(),
        CREATES_TABLES.matcher(command).matches()
            && (state.has(Flag.OWN_COLUMNS) || state.columns().isEmpty()),
        Optional.of(state)
            .filter(it -> it.isDescribed() && !it.has(Flag.OUTLINE))
            .map(it -> new Result(digest(it), it.storage(), Set.copyOf(it.flags()))),
        Optional.empty(),
        Optional.empty());
  }

  /** Whether the relation can be in this state after the command. Null stands for a dropped one. */
  boolean leadsTo(RelationState state) {
    return result.isEmpty()
        ? formerFile.isEmpty()
        : (state != null
            && result.get().digest() == digest(state)
            && Outlines.hasRowsOf(result.get().storage(), state));
  }

  /** The reports that a logical message has. */
  public static Set<DdlReport> allIn(SourceMessage message) {
    Set<DdlReport> reports = new HashSet<>();
    if (message instanceof SchemaChange.Ddl ddl && ddl.isFromTrigger()) {
      ddl.relations().forEach(state -> reports.add(DdlReport.of(ddl.command(), state)));
      ddl.dropped().forEach(id -> reports.add(new DdlReport(id, false)));
      ddl.schemas().keySet().forEach(id -> reports.add(new DdlReport(id, false)));
      ddl.alteredTypes().forEach(id -> reports.add(new DdlReport(id, false)));
      if (ddl.droppedTypes().size() + ddl.schemas().size() > 0) {
        reports.add(new DdlReport(TYPES, true));
      }
    } else if (message instanceof SourceMessage.UnpublishedDrops drops) {
      drops.tables().forEach(table -> reports.add(new DdlReport(table)));
    } else if (message instanceof SourceMessage.Rewriting rewriting) {
      reports.add(new DdlReport(rewriting));
    } else if (message instanceof SchemaChange.Republished republished) {
      reports.add(new DdlReport(republished.table(), false));
    } else if (message instanceof SchemaChange.Close close && close.cause() == Cause.UNPUBLISHED) {
      close.tables().forEach(id -> reports.add(new DdlReport(id, false)));
    }
    return reports;
  }

  private static int digest(RelationState state) {
    List<List<?>> columns = List.copyOf(Outlines.columns(state));
    return Objects.hash(
        state.name(), state.schemaId(), state.parents(), state.storage().parentsVersion(), columns);
  }
}
