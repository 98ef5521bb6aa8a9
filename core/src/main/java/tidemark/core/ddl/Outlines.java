package tidemark.core.ddl;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tidemark.core.schema.SourceSchemaState.Storage;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;

/**
 * Compares relations by what an outline has of them: their storage, and their columns without the
 * types that are not built in.
 */
final class Outlines {
  private Outlines() {}

  /** Whether the rows that were replicated from that storage are still right. */
  static boolean hasRowsOf(Storage before, RelationState state) {
    return state.storage().publishedAs() == before.publishedAs()
        && state.storage().keyVersion() == before.keyVersion()
        && UnchangedRows.inStorage(before, state);
  }

  static Set<List<?>> columns(RelationState state) {
    return columns(state.columns().stream().map(RelationState.ColumnState::column).toList());
  }

  /** An outline gives a type that is not built in as text. */
  static Set<List<?>> columns(List<Table.Column> columns) {
    Set<List<?>> outline = new LinkedHashSet<>();
    for (Table.Column column : columns) {
      boolean builtIn = TypeOid.isBuiltIn(column.typeOid());
      outline.add(
          List.of(column.number(), column.name(), builtIn ? column.typeOid() : TypeOid.TEXT));
    }
    return outline;
  }
}
