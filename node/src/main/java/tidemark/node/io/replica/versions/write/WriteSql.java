package tidemark.node.io.replica.versions.write;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.RowArray;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * The texts of the statements that write to one table.
 *
 * @param parked the columns that the source has dropped and the table still stores. Their values go
 *     to undo with the others.
 */
public record WriteSql(TableLayout layout, List<String> parked) {
  /** What a statement does. */
  enum Kind {
    REVOKE("revoke.sql"),
    REVOKE_KEYLESS("revoke-keyless.sql"),
    PASSING("passing.sql"),
    DELETE("delete.sql"),
    DELETE_KEYLESS("delete-keyless.sql"),
    UPDATE("update.sql"),
    UPDATE_BEFORE_18("update-before-18.sql"),
    INSERT("insert.sql"),
    HAND_OVER("hand-over.sql");

    private final String template;

    Kind(String resource) {
      template = NEEDLESS_TEXT.matcher(Sql.load(WriteSql.class, resource)).replaceAll("");
    }
  }

  /** What the rows of a statement's {@code RowArray} may hold. Each costs more than the last. */
  enum Form {
    PLAIN,
    /** A TOASTed value that the source left out, since the update did not change it. */
    WITH_UNCHANGED_VALUES,
    /** Those, and references to large values. */
    WITH_LARGE_VALUES
  }

  /** The server copies a statement's text several times whenever it runs. */
  private static final Pattern NEEDLESS_TEXT = Pattern.compile("(?m)^(--.*\n| +)");

  /** Ends every row at this LSN. */
  public String deleteAll(Lsn commit) {
    return ("WITH gone AS (DELETE FROM %1$s RETURNING %3$s)"
            + " INSERT INTO %2$s (%3$s, _tm_to) SELECT *, %4$d FROM gone")
        .formatted(layout.current(), layout.undo(), columns("", parked), commit.bits());
  }

  String statement(Kind kind, Form form) {
    return Sql.fill(
        kind.template,
        placeholder ->
            switch (placeholder) {
              case "current" -> layout.current();
              case "undo" -> layout.undo();
              case "rows" -> rows(form);
              case "columns" -> columns("", List.of());
              case "n_columns" -> columns("n.", List.of());
              case "undo_columns" -> columns("", parked);
              case "t_columns" -> columns("t.", parked);
              case "old_columns" -> columns("old.", parked);
              case "b_columns" -> columns("b.", parked);
              case "assignments" -> assignments(form);
              case "passing_values" ->
                  Sql.list(layout.each(i -> newOrKept(form, i, lookUp(i))), "n._tm_from");
              case "handed_values" -> layout.each(this::setAside);
              case "same_key" -> layout.keyMatch().same();
              case "newest_of_key" -> layout.keyMatch().newestFirst();
              case "n_digest" -> layout.keyMatch().digest("n.");
              case "s_digest" -> layout.keyMatch().digest("s.");
              case "n_text" -> layout.keyMatch().text("n.");
              case "s_text" -> layout.keyMatch().text("s.");
              default -> throw new IllegalArgumentException(placeholder);
            });
  }

  private String rows(Form form) {
    return "unnest(%s::%s[])"
        .formatted(
            form == Form.WITH_LARGE_VALUES ? RowArray.ASSEMBLED : "?",
            layout.routines().writeType());
  }

  /** A version's values, followed by the LSN that wrote it. */
  private String columns(String alias, List<String> more) {
    return Sql.list(
        layout.each(i -> alias + layout.column(i)),
        more.stream().map(name -> alias + name).collect(Collectors.joining(", ")),
        alias + "_tm_from");
  }

  private String lookUp(int position) {
    // Without a key the condition would name every column, and nothing is looked up.
    return layout.table().isKeyless()
        ? ""
        : "(SELECT s.%s FROM %s s WHERE %s)"
            .formatted(layout.column(position), layout.current(), layout.keyMatch().same());
  }

  private String assignments(Form form) {
    return IntStream.range(0, layout.table().columns().size())
        .filter(i -> !layout.table().isKey(i))
        .mapToObj(
            i -> layout.column(i) + " = " + newOrKept(form, i, "t." + layout.column(i)) + ", ")
        .collect(Collectors.joining());
  }

  /** The source leaves a TOASTed value out of an update that does not change it. */
  private String newOrKept(Form form, int position, String stored) {
    String fresh = "n." + layout.column(position);
    return form == Form.PLAIN
            || layout.table().isKeyless()
            || layout.table().isKey(position)
            || layout.hasFixedLength(position)
        ? fresh
        : "CASE WHEN %d = ANY (n._tm_kept) THEN %s ELSE %s END".formatted(position, stored, fresh);
  }

  /**
   * Uses the type's output function. A cast is not the same: it drops a char value's trailing
   * blanks.
   */
  private String setAside(int position) {
    return "CASE WHEN num_nulls(s.%1$s) = 0 THEN tidemark_data.handover_value(concat(s.%1$s), h.name || '.%2$d', h.until) END"
        .formatted(layout.column(position), position);
  }
}
