package tidemark.node.base.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits one of Tidemark's own scripts into statements. It knows neither {@code BEGIN ATOMIC} nor a
 * quote that a backslash escapes, and those scripts use neither.
 */
public final class SqlStatements {
  /** What ends a statement, or begins a comment or a quotation. */
  private static final Pattern MARK = Pattern.compile(";|--|/\\*|'|\"|\\$[a-z_]*\\$");

  private SqlStatements() {}

  /** The statements, without their semicolons and without comments outside quotations. */
  public static List<String> of(String script) {
    List<String> statements = new ArrayList<>();
    StringBuilder statement = new StringBuilder();
    Matcher mark = MARK.matcher(script);
    int position = 0;
    while (mark.find(position)) {
      statement.append(script, position, mark.start());
      position =
          switch (mark.group()) {
            case ";" -> {
              statements.add(statement.toString().strip());
              statement.setLength(0);
              yield mark.end();
            }
            case "--" -> {
              int end = script.indexOf('\n', mark.end());
              yield end < 0 ? script.length() : end;
            }
            case "/*" -> after("*/", script, mark.end());
            default -> {
              int end = after(mark.group(), script, mark.end());
              statement.append(script, mark.start(), end);
              yield end;
            }
          };
    }
    statements.add(statement.append(script, position, script.length()).toString().strip());
    statements.removeIf(String::isEmpty);
    return statements;
  }

  private static int after(String closing, String script, int from) {
    int found = script.indexOf(closing, from);
    if (found < 0) {
      throw new IllegalArgumentException("a script lacks a closing " + closing);
    }
    return found + closing.length();
  }
}
