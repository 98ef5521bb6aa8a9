package tidemark.node.io.replica.storage;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.ExpressionBasis;
import tidemark.node.base.postgres.Sql;

/**
 * Statements that fail on a server that would not compute a table's generated columns as the source
 * does. They change nothing, and run before a server gets such a column.
 */
public record GeneratedColumnCheck(Table table) {

  /** For all the generated columns that the WAL leaves out; empty if there are none. */
  public String ofAll() {
    return table.computed().stream().map(each -> of(each) + ";\n").collect(Collectors.joining());
  }

  /** The definitions of the columns that the WAL carries, which are all but the generated ones. */
  public String carriedDefinitions() {
    return table.columns().stream()
        .map(column -> Sql.name(column.name()) + " " + column.type())
        .collect(Collectors.joining(", "));
  }

  public static String definitionOf(Table.Computed computed) {
    return "%s %s GENERATED ALWAYS AS (%s) STORED"
        .formatted(Sql.name(computed.name()), computed.type(), computed.expression());
  }

  public String of(Table.Computed computed) {
    String create =
        "CREATE TABLE pg_temp.trial (%s)"
            .formatted(Sql.list(carriedDefinitions(), definitionOf(computed)));
    String textColumns =
        IntStream.range(0, table.columns().size())
            .filter(position -> table.columns().get(position).isKeptAsText())
            .mapToObj(position -> Integer.toString(position + 1))
            .collect(Collectors.joining(", ", "ARRAY[", "]::int[]"));
    Map<String, String> values =
        Map.of(
            "name",
            Sql.literal(computed.name() + " of " + table.qualifiedName()),
            "create",
            Sql.literal(create),
            "text_columns",
            textColumns,
            "is_kept_as_text",
            Boolean.toString(computed.asColumn().isKeptAsText()),
            "stand_ins",
            Sql.load(getClass(), "stand-ins.sql"),
            "proven_functions",
            Sql.load(getClass(), "proven-functions.sql"),
            "own_basis",
            ExpressionBasis.QUERY,
            "source_basis",
            Sql.literal(computed.basis()));
    return TrustedNames.inTypesOf(table.allColumns())
        + TrustedNames.in(computed.expression())
        + "DO "
        + Sql.literal(Sql.template(getClass(), "check-generated.sql", values));
  }
}
