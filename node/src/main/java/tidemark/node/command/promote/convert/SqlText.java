package tidemark.node.command.promote.convert;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.node.base.postgres.Sql;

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

  /** What precedes a type or its later words, a field, a unit, a collation or an operator class. */
  private static final Pattern BEFORE_OTHER_NAME =
      Pattern.compile("(?:::|\\.|EXTRACT\\(|COLLATE |[a-z0-9_\"] |[^-+*/<>=~!@#%^&|`?]\\) )\\z");

  /** What follows a function, an access method, an argument's name or a storage parameter. */
  private static final Pattern AFTER_OTHER_NAME = Pattern.compile(" ?\\(| =>|=");

  private static final Pattern STARTS_TABLES = Pattern.compile("\\b(?:FROM|UPDATE|INTO) ");
  private static final Pattern BEFORE_TABLE =
      Pattern.compile("(?:\\b(?:FROM|JOIN|UPDATE|INTO|USING)|,)\\s++\\(*+(?:ONLY )?\\z");

  /** What follows a function, or a table that has an alias. */
  private static final Pattern NEEDS_NO_ALIAS = Pattern.compile("\\(| (?:AS )?[a-z_\"]");

  /** What never precedes a column. Only a query's own FROM starts a line. */
  private static final Pattern BEFORE_NO_COLUMN =
      Pattern.compile(
          "(?:(?:\\n *FROM|JOIN) \\(*|(?:DELETE FROM|UPDATE|INTO|USING|ONLY|\\bON|TO|RETURNS|SETOF) |::)\\z");

  private static final String REGCLASS = "'::regclass";
  private static final String REFERENCES = "REFERENCES ";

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

  /** Each name, as it is printed. */
  static List<String> names(String sql) {
    return TOKEN.matcher(sql).results().map(MatchResult::group).filter(SqlText::isName).toList();
  }

  /** Those of these qualified names that stand where a column can. */
  static List<String> whereColumnsCanBe(String sql, Set<String> names) {
    return TOKEN
        .matcher(sql)
        .results()
        .filter(token -> names.contains(token.group()) && !sql.startsWith("(", token.end()))
        .filter(token -> !BEFORE_NO_COLUMN.matcher(sql).region(0, token.start()).find())
        .map(MatchResult::group)
        .distinct()
        .toList();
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
  static String replaceNames(String sql, UnaryOperator<String> replacement) {
    return TOKEN
        .matcher(sql)
        .replaceAll(
            token ->
                Matcher.quoteReplacement(
                    isName(token.group()) ? replacement.apply(token.group()) : token.group()));
  }

  /** Replaces the names of these tables. A function may have the same name. */
  static String replaceTables(String sql, Map<String, String> names) {
    return TOKEN
        .matcher(sql)
        .replaceAll(
            token ->
                Matcher.quoteReplacement(
                    sql.startsWith("(", token.end())
                            && !sql.startsWith(REFERENCES, token.start() - REFERENCES.length())
                        ? token.group()
                        : names.getOrDefault(token.group(), token.group())));
  }

  /** Like {@link #replaceNames}, except for those of types, collations and functions. */
  static String replaceQualifiedColumns(String sql, UnaryOperator<String> replacement) {
    return TOKEN
        .matcher(sql)
        .replaceAll(
            token ->
                Matcher.quoteReplacement(
                    !isName(token.group())
                            || sql.startsWith("::", token.start() - "::".length())
                            || sql.startsWith("COLLATE ", token.start() - "COLLATE ".length())
                            || sql.startsWith("(", token.end())
                        ? token.group()
                        : replacement.apply(token.group())));
  }

  /** Replaces each name that is in a {@code regclass} literal. */
  static String replaceRegclasses(String sql, Map<String, String> names) {
    return TOKEN
        .matcher(sql)
        .replaceAll(
            token -> {
              String text = token.group();
              String name = text.endsWith(REGCLASS) ? names.get(inRegclass(text)) : null;
              return Matcher.quoteReplacement(
                  name == null ? text : "'" + name.replace("'", "''") + REGCLASS);
            });
  }

  private static String inRegclass(String literal) {
    return literal.substring(1, literal.length() - REGCLASS.length()).replace("''", "'");
  }

  /**
   * Gives each of these tables its own name as an alias, wherever a query reads or writes it
   * without one. Its columns are qualified by that name.
   */
  static String withAliases(String sql, Set<String> tables) {
    StringBuilder result = new StringBuilder();
    boolean inQuery = false;
    int end = 0;
    for (MatchResult token : TOKEN.matcher(sql).results().toList()) {
      String gap = sql.substring(end, token.start());
      end = token.end();
      int next = gap.lastIndexOf(';') + 1;
      inQuery = (inQuery && next == 0) || STARTS_TABLES.matcher(gap).find(next);
      result.append(gap).append(token.group());
      if (inQuery
          && tables.contains(token.group())
          && BEFORE_TABLE.matcher(gap).find()
          && !NEEDS_NO_ALIAS.matcher(sql).region(end, sql.length()).lookingAt()) {
        result.append(" AS ").append(Sql.name(parts(token.group()).get(1)));
      }
    }
    return result.append(sql, end, sql.length()).toString();
  }

  /** Replaces those unqualified names that stand where a column can. */
  static String replaceColumns(String sql, Map<String, String> names) {
    return TOKEN
        .matcher(sql)
        .replaceAll(
            token ->
                Matcher.quoteReplacement(
                    BEFORE_OTHER_NAME.matcher(sql.substring(0, token.start())).find()
                            || AFTER_OTHER_NAME.matcher(sql.substring(token.end())).lookingAt()
                        ? token.group()
                        : names.getOrDefault(token.group(), token.group())));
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
