package tidemark.node.io.replica.layout;

import tidemark.node.base.postgres.Sql;

/**
 * What writing to a table needs beside its storage: the type of its row literals, and the triggers
 * that prove its generated columns. Every change to the storage makes them anew.
 */
public record WriteObjects(TableLayout layout) {
  /** The type of a {@link RowArray}'s rows. */
  public String writeType() {
    return layout.object("write");
  }

  public String create() {
    return "CREATE TYPE %s AS (%s);\n%s;\n%s"
        .formatted(
            writeType(),
            Sql.list(layout.carriedDefinitions(), "_tm_from int8, _tm_to int8, _tm_kept int2[]"),
            layout.indexes().compressIndexedInUndo(),
            new GeneratedColumnCheck(layout.table()).createTriggers());
  }

  public String drop() {
    return new GeneratedColumnCheck(layout.table()).dropTriggers()
        + SafeDrop.orRetire("TYPE", writeType());
  }

  /** Drops the two functions through which the first release wrote to the table. */
  public String dropFormerFunctions() {
    return SafeDrop.orRetire("FUNCTION", layout.object("apply"))
        + "; "
        + SafeDrop.orRetire("FUNCTION", layout.object("bulk"));
  }
}
