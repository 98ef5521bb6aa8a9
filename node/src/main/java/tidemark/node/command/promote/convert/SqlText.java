package tidemark.node.command.promote.convert;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the names in SQL as PostgreSQL prints it, with only {@code pg_catalog} on the path. */
final class SqlText {
  private static final String IDENTIFIER = "(?:\"(?:[^\"]|\"\")++\"|[a-z_][a-z0-9_]*+)";
  private static final String OPERATOR = "[-+*/<>=~!@#%^&|`?]++(?=\\))";
  private static final Pattern PART = Pattern.compile(IDENTIFIER + "|" + OPERATOR);

  /** A name, or text in which a name means nothing: a literal, a function's body. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)(?:'[^']*+')++(?:::regclass)?|(\\$[a-z]++\\$).*?\\1|%1$s(?:\\.(?:%1$s|%2$s))?"
              .formatted(IDENTIFIER, OPERATOR));

  private static final String REGCLASS = "'::regclass";

  private SqlText() {}

  /** Each name with its schema, as two parts without quotes. */
  static List<List<String>> qualifiedNames(String sql) {
    List<List<String>> names = new ArrayList<>();
    for (String token : TOKEN.matcher(sql).results().map(MatchResult::group).toList()) {
      if (token.endsWith(REGCLASS)) {
        names.add(parts(inRegclass(token)));
      } else if (isName(token)) {
        names.add(parts(token + ")"));
      }
    }
    return names.stream().filter(name -> name.size() == 2).distinct().toList();
  }

  static List<String> parts(String name) {
    return PART.matcher(name).results().map(part -> unquoted(part.group())).toList();
  }

  static String unquoted(String identifier) {
    return identifier.startsWith("\"")
        ? identifier.substring(1, identifier.length() - 1).replace("\"\"", "\"")
        : identifier;
  }

  /** Replaces each name, whether it is qualified or not. */
  private static String replaceNames(String sql, UnaryOperator<String> replacement) {
    return TOKEN
        .matcher(sql)
        .replaceAll(
            token ->
                Matcher.quoteReplacement(
                    isName(token.group()) ? replacement.apply(token.group()) : token.group()));
  }

  private static String inRegclass(String literal) {
    return literal.substring(1, literal.length() - REGCLASS.length()).replace("''", "'");
  }

  /** For comparing texts, one of which quotes all names. It may not be valid SQL. */
  static String withoutNeedlessQuotes(String sql) {
    return replaceNames(sql, name -> name.replaceFirst("^\"([a-z_][a-z0-9_]*)\"$", "$1"));
  }

  /** Quotes each part of a name that is one of these words. */
  static String quote(String sql, Set<String> words) {
    return replaceNames(
        sql,
        name ->
            PART.matcher(name).replaceAll(part -> words.contains(part.group()) ? "\"$0\"" : "$0"));
  }

  private static boolean isName(String token) {
    return !token.startsWith("'") && !token.startsWith("$");
  }
}
