package tidemark.node.io.replica.follow;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A definition of the source's, changed in the two places where its own text would mean something
 * else on a replica. {@code pg_has_role()} has to go by the source's memberships. A PL/pgSQL
 * handler must not catch an error that only the replica raises, and answer as if the source had.
 *
 * @param obstacle why no change can give it the source's meaning; empty if there is no such reason
 */
record AdaptedSql(String sql, String obstacle) {
  /** A refused read, a missing object or privilege, and a write. */
  private static final String PASSES_ON =
      " WHEN transaction_rollback OR syntax_error_or_access_rule_violation OR invalid_schema_name"
          + " OR feature_not_supported OR object_not_in_prerequisite_state OR read_only_sql_transaction"
          + " OR connection_exception OR operator_intervention OR insufficient_resources THEN RAISE;";

  private static final String START = "(?<![\\w$.\"])";
  private static final Pattern CHANGED =
      Pattern.compile(
          ("(?i)%1$s(?<handlers>exception)(?=\\s+when\\b)"
                  + "|%1$s(?:\"?pg_catalog\"?\\s*\\.\\s*)?\"?pg_has_role\"?(?=\\s*\\()")
              .formatted(START));

  /** These tell of privileges that the replica does not have, or of its own memberships. */
  private static final Pattern ASKS_THE_SERVER =
      Pattern.compile(
          "(?i)\\b(?:(?:has_(?:table|column|any_column|sequence|schema|database|function)_privilege"
              + "|row_security_active)(?=\"?\\s*\\()|(?:pg_auth_members|applicable_roles|enabled_roles)\\b)");

  /** PL/pgSQL's {@code EXECUTE}, with its command if that is one literal. */
  private static final Pattern EXECUTE =
      Pattern.compile(
          "(?i)(?:;|>>|\\b(?:begin|then|else|loop|query|in|for))\\s*+execute\\b"
              + "(?:\\s*+(?<literal>_++)\\s*+(?=;|(?:into|using|loop)\\b))?");

  private static final Pattern PLAIN_LITERAL = Pattern.compile("(?is)['$](?!.*execute).*");

  private static final Pattern BODY = Pattern.compile("\nAS (\\$[a-z]+\\$)");

  /** Where a comment, a literal or a quoted name begins. */
  private static final Pattern OPENING =
      Pattern.compile("--|/\\*|(?<![\\w$])(?:[eE]'|\\$(?:[\\p{L}_][\\p{L}\\w]*)?\\$)|['\"]");

  private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");

  static AdaptedSql of(String printed) {
    String code = code(printed);
    Matcher changed = CHANGED.matcher(code);
    StringBuilder sql = new StringBuilder();
    int done = 0;
    while (changed.find()) {
      sql.append(printed, done, changed.start())
          .append(
              changed.group("handlers") == null ? "tidemark.pg_has_role" : "EXCEPTION" + PASSES_ON);
      done = changed.end();
    }
    return new AdaptedSql(sql + printed.substring(done), obstacle(printed, code));
  }

  /** Whether a routine can run SQL that is not in its text. */
  static boolean computesSql(String printed) {
    Matcher execute =
        EXECUTE.matcher(printed.contains("\n LANGUAGE plpgsql\n") ? code(printed) : "");
    while (execute.find()) {
      int start = execute.start("literal");
      if (start < 0
          || !PLAIN_LITERAL.matcher(printed.substring(start, execute.end("literal"))).matches()) {
        return true;
      }
    }
    return false;
  }

  private static String obstacle(String printed, String code) {
    boolean runsLiterals = code.toLowerCase(Locale.ROOT).contains("execute");
    if (runsLiterals
        && CHANGED.matcher(printed).results().anyMatch(each -> code.charAt(each.start()) == '_')) {
      return "its dynamic SQL may call pg_has_role() or catch an error that only the replica raises";
    }
    return ASKS_THE_SERVER
        .matcher(runsLiterals ? printed : code)
        .results()
        .map(MatchResult::group)
        .findFirst()
        .map("it uses %s, which would tell of the replica's privileges"::formatted)
        .orElse("");
  }

  /**
   * The text with blanks for comments, and underscores for literals and for quoted names of several
   * words. A routine's body counts as code.
   */
  private static String code(String printed) {
    char[] code = printed.toCharArray();
    Matcher opening = OPENING.matcher(printed);
    String bodyQuote = "";
    for (int next = 0; opening.find(next); ) {
      int start = opening.start();
      String mark = opening.group();
      if (bodyQuote.isEmpty()
          && BODY.matcher(printed).region(Math.max(0, start - 4), opening.end()).matches()) {
        bodyQuote = mark;
      }
      next = mark.equals(bodyQuote) ? opening.end() : endOf(mark, printed, opening.end());
      if (!mark.equals("\"") || !printed.substring(start, next).matches("\"\\w*\"")) {
        boolean isBlank = mark.equals(bodyQuote) || mark.equals("--") || mark.equals("/*");
        Arrays.fill(code, start, next, isBlank ? ' ' : '_');
      }
    }
    return new String(code);
  }

  private static int endOf(String mark, String text, int from) {
    if (mark.equals("/*")) {
      Matcher marks = COMMENT_MARK.matcher(text).region(from, text.length());
      int depth = 1;
      while (depth > 0 && marks.find()) {
        depth += marks.group().equals(mark) ? 1 : -1;
      }
      return depth == 0 ? marks.end() : text.length();
    } else if (mark.equalsIgnoreCase("e'")) {
      int at = from;
      while (at < text.length() && (text.charAt(at) != '\'' || text.startsWith("''", at))) {
        at += text.charAt(at) == '\\' || text.charAt(at) == '\'' ? 2 : 1;
      }
      return Math.min(at + 1, text.length());
    }
    String closing = mark.equals("--") ? "\n" : mark;
    int at = text.indexOf(closing, from);
    return at < 0 ? text.length() : at + closing.length();
  }
}
