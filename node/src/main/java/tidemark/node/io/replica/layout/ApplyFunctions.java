package tidemark.node.io.replica.layout;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;

/**
 * The type and the functions through which workers write to one table.
 *
 * <p>Wherever a list of {@code parked} columns is asked for, it names those that the source has
 * dropped and the table still stores. Their values go to undo with the others.
 */
public record ApplyFunctions(TableLayout layout) {
  /** The function that makes a batch's writes. */
  public String apply() {
    return layout.object("apply");
  }

  /** The same, except that it returns the replaced versions for the caller to copy to undo. */
  public String applyInBulk() {
    return layout.object("bulk");
  }

  /** The type of the rows that those take. */
  public String writeType() {
    return layout.object("write");
  }

  public String create(List<String> parked) {
    return "CREATE TYPE %s AS (%s);\n%s"
        .formatted(
            writeType(),
            Sql.list(layout.carriedDefinitions(), "_tm_from int8, _tm_to int8, _tm_kept int2[]"),
            functions(parked) + new GeneratedColumnCheck(layout.table()).createTriggers());
  }

  public String drop() {
    return new GeneratedColumnCheck(layout.table()).dropTriggers()
        + String.join(
            "; ",
            SafeDrop.orRetire("FUNCTION", apply()),
            SafeDrop.orRetire("FUNCTION", applyInBulk()),
            SafeDrop.orRetire("TYPE", writeType()));
  }

  /** Creates or replaces them. */
  public String functions(List<String> parked) {
    return """
        CREATE OR REPLACE FUNCTION %s(text[], text[], text[], text[]) RETURNS void LANGUAGE plpgsql AS %s;
        CREATE OR REPLACE FUNCTION %s(text[], text[], text[], text[], int, OUT _tm_copy text, OUT _tm_rows text) LANGUAGE plpgsql AS %s;
        """
        .formatted(
            apply(),
            body("save-undo.sql", parked),
            applyInBulk(),
            body("save-undo-bulk.sql", parked));
  }

  /** Ends every row at this LSN. */
  public String deleteAll(Lsn commit, List<String> parked) {
    return ("WITH gone AS (DELETE FROM %1$s RETURNING %3$s)"
            + " INSERT INTO %2$s (%3$s, _tm_to) SELECT *, %4$d FROM gone")
        .formatted(layout.current(), layout.undo(), columns("", parked), commit.bits());
  }

  /**
   * SQL that passes on a row which a key update moves to another channel. It takes the move's name,
   * its commit's LSN and time, and the old key as a write. A missing row is passed on without
   * columns, so that the new key's channel does not wait forever.
   */
  public String handOver() {
    return ("INSERT INTO tidemark_data.handover SELECT h.name, h.until, CASE WHEN s._tm_from IS NULL THEN '{}' ELSE ARRAY[%s]::text[] END, h.micros"
            + " FROM (SELECT ?::int8, ?::int8, ?::int8) h(name, until, micros), unnest(?::text[]::%s[]) n LEFT JOIN %s s ON %s")
        .formatted(
            layout.each(this::setAside), writeType(), layout.current(), layout.keyMatch().same());
  }

  /**
   * Uses the type's output function. A cast is not the same: it drops a char value's trailing
   * blanks.
   */
  private String setAside(int position) {
    return "CASE WHEN num_nulls(s.%1$s) = 0 THEN tidemark_data.handover_value(concat(s.%1$s), h.name || '.%2$d', h.until) END"
        .formatted(layout.column(position), position);
  }

  /** {@code keep} is the template that says where the replaced versions go. */
  private String body(String keep, List<String> parked) {
    Table table = layout.table();
    Map<String, String> values = layout.objects();
    values.put("name", Sql.literal(table.qualifiedName()));
    values.put("columns", columns("", List.of()));
    values.put("undo_columns", columns("", parked));
    values.put("t_columns", columns("t.", parked));
    values.put("b_columns", columns("b.", parked));
    values.put("g_columns", columns("g.", parked));
    values.put("n_columns", columns("n.", List.of()));
    values.put("n_digest", layout.keyMatch().digest("n."));
    values.put("s_digest", layout.keyMatch().digest("s."));
    values.put("n_text", layout.keyMatch().text("n."));
    values.put("s_text", layout.keyMatch().text("s."));
    values.put("newest_of_key", layout.keyMatch().newestFirst());
    // Without a key this would name every column, and nothing is looked up.
    String sameKey = table.isKeyless() ? "" : layout.keyMatch().same();
    values.put(
        "passing_values",
        Sql.list(layout.each(i -> newOrKept(i, lookUp(i, sameKey))), "n._tm_from"));
    values.put("assignments", assignments());
    values.put("stored_size", storedSize(parked));
    values.put("copy", Sql.literal(copyToUndo(parked)));
    values.put("save_undo", Sql.template(ApplyFunctions.class, keep, values));
    String delete = table.isKeyless() ? "delete-keyless.sql" : "delete.sql";
    values.put("delete", Sql.template(ApplyFunctions.class, delete, values));
    return Sql.literal(Sql.template(ApplyFunctions.class, "apply.sql", values));
  }

  /** A version's values, followed by the LSN that wrote it. */
  private String columns(String alias, List<String> parked) {
    return Sql.list(
        layout.each(i -> alias + layout.column(i)),
        parked.stream().map(name -> alias + name).collect(Collectors.joining(", ")),
        alias + "_tm_from");
  }

  private String lookUp(int position, String sameKey) {
    return "(SELECT s.%s FROM %s s WHERE %s)"
        .formatted(layout.column(position), layout.current(), sameKey);
  }

  private String assignments() {
    return IntStream.range(0, layout.table().columns().size())
        .filter(i -> !layout.table().isKey(i))
        .mapToObj(i -> layout.column(i) + " = " + newOrKept(i, "t." + layout.column(i)) + ", ")
        .collect(Collectors.joining());
  }

  /** The source leaves a TOASTed value out of an update that does not change it. */
  private String newOrKept(int position, String stored) {
    String fresh = "n." + layout.column(position);
    return layout.table().isKeyless()
            || layout.table().isKey(position)
            || layout.hasFixedLength(position)
        ? fresh
        : "CASE WHEN %d = ANY (n._tm_kept) THEN %s ELSE %s END".formatted(position, stored, fresh);
  }

  private String storedSize(List<String> parked) {
    return Stream.concat(
            layout.table().columns().stream().map(c -> Sql.name(c.name())), parked.stream())
        .map("coalesce(pg_column_size(g.%s), 0)::int8 + "::formatted)
        .collect(Collectors.joining("", "", "0"));
  }

  private String copyToUndo(List<String> parked) {
    return "COPY %s (%s, _tm_to) FROM STDIN (FORMAT csv)"
        .formatted(layout.undo(), columns("", parked));
  }
}
