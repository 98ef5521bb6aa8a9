package tidemark.node.io.replica.versions.storage;

import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.GeneratedColumnCheck;
import tidemark.node.io.replica.storage.SafeDrop;

/**
 * What writing to a table needs beside its storage: the type of its row literals, and the triggers
 * that prove its generated columns. Every change to the storage makes them anew.
 */
public record WriteObjects(TableLayout layout) {
  /** The type of a {@code RowArray}'s rows. */
  public String writeType() {
    return layout.object("write");
  }

  public String create() {
    return "CREATE TYPE %s AS (%s);\n%s;\n%s"
        .formatted(
            writeType(),
            Sql.list(
                generated().carriedDefinitions(), "_tm_from int8, _tm_to int8, _tm_kept int2[]"),
            layout.indexes().compressIndexedInUndo(),
            createTriggers());
  }

  public String drop() {
    return dropTriggers() + SafeDrop.orRetire("TYPE", writeType());
  }

  /** Drops the two functions through which the first release wrote to the table. */
  public String dropFormerFunctions() {
    return SafeDrop.orRetire("FUNCTION", layout.object("apply"))
        + "; "
        + SafeDrop.orRetire("FUNCTION", layout.object("bulk"));
  }

  /**
   * A library may be upgraded later, or a text search configuration altered. These triggers then
   * repeat the check, after each statement that has computed values and before it commits.
   */
  private String createTriggers() {
    return !storesGeneratedValues()
        ? ""
        : "SELECT tidemark_data.keep_proven(%s, '%s', '%s');\n"
            .formatted(Sql.literal(generated().ofAll()), layout.current(), layout.undo());
  }

  private String dropTriggers() {
    return !storesGeneratedValues()
        ? ""
        : "DROP TRIGGER IF EXISTS _tm_proven ON %s; DROP TRIGGER IF EXISTS _tm_proven ON %s; "
            .formatted(layout.current(), layout.undo());
  }

  private boolean storesGeneratedValues() {
    return layout.table().computed().stream().anyMatch(Table.Computed::stored);
  }

  private GeneratedColumnCheck generated() {
    return new GeneratedColumnCheck(layout.table());
  }
}
