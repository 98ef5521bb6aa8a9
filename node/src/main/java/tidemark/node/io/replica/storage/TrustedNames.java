package tidemark.node.io.replica.storage;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;

/**
 * Statements that fail if a name in the source's text would lead to another role's code on this
 * server, which Tidemark would then run with its own rights. They go by the names, since even
 * parsing a constant can run a domain's check. Each is empty, or ends with a semicolon.
 */
public final class TrustedNames {
  private static final String NAME = "(?:\"[^\"]*+\")++|[\\p{L}_][\\p{L}\\w$]*+";

  /**
   * The source prints with only {@code pg_catalog} in its path, so every other name has a schema.
   * Strings and other names are matched only to be skipped.
   */
  private static final Pattern TOKEN =
      Pattern.compile(
          ("'[^']*+'|(?<cast>::)?(?<schema>%1$s)\\."
                  + "(?:(?<name>%1$s)(?<call>\\()?|(?<operator>[-+*/<>=~!@#%%^&|`?]++))|%1$s")
              .formatted(NAME));

  private TrustedNames() {}

  public static String inTypesOf(List<Table.Column> columns) {
    return in(columns.stream().map(each -> "::" + each.type()).collect(Collectors.joining(" ")));
  }

  /** {@code expression} may also be an index's definition. */
  public static String in(String expression) {
    Set<String> names = new LinkedHashSet<>();
    for (Matcher token = TOKEN.matcher(expression); token.find(); ) {
      if (token.group("operator") != null) {
        names.add(row("operator", token.group("schema"), token.group("operator")));
      } else if (token.group("cast") != null) {
        names.add(row("type", token.group("schema"), token.group("name")));
      } else if (token.group("call") != null) {
        names.add(row("function", token.group("schema"), token.group("name")));
      }
    }
    return require(names);
  }

  /**
   * An operator between two values of {@code type}, which is empty unless it is the operator's own.
   */
  public static String inComparison(String operator, String type) {
    for (Matcher token = TOKEN.matcher(operator); !type.isEmpty() && token.find(); ) {
      if (token.group("operator") != null) {
        String signature = "%s(%2$s, %2$s)".formatted(token.group(), type);
        return require(
            Set.of(row("operator", token.group("schema"), token.group("operator"), signature)));
      }
    }
    return in(operator);
  }

  /** The operators by which rows are found. They are looked up again whenever a worker plans. */
  public static String inKeyOf(Table table) {
    Set<String> names = new LinkedHashSet<>();
    for (Table.KeyColumn key : table.key()) {
      if (!key.operatorSchema().equals("pg_catalog")) {
        String declared = table.columns().get(key.position()).type();
        String type =
            key.baseType().isEmpty()
                ? declared.replaceFirst("(?s) COLLATE .*", "")
                : key.baseType();
        String schema = Sql.name(key.operatorSchema());
        names.add(row("operator", schema, "=", "%s.=(%2$s, %2$s)".formatted(schema, type)));
      }
    }
    return require(names);
  }

  private static String require(Set<String> names) {
    if (names.isEmpty()) {
      return "";
    }
    Map<String, String> values = Map.of("names", String.join(", ", names));
    return "DO %s;\n"
        .formatted(Sql.literal(Sql.template(TrustedNames.class, "require-trusted.sql", values)));
  }

  private static String row(String kind, String schema, String name) {
    return row(kind, schema, name, "");
  }

  private static String row(String kind, String schema, String name, String signature) {
    return "('%s', %s, %s, %s)"
        .formatted(
            kind,
            Sql.literal(Sql.unquoted(schema)),
            Sql.literal(Sql.unquoted(name)),
            Sql.literal(signature));
  }
}
