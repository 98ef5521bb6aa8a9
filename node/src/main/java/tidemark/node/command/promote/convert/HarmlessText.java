package tidemark.node.command.promote.convert;

import java.util.regex.Pattern;
import tidemark.node.io.definitions.SqlText;

/**
 * Recognizes the statements that bring no user's code along which PostgreSQL could run. They need
 * no sandbox if their tables have no such code either, which {@code run_harmless()} checks.
 *
 * <p>The source prints the name of everything that is not built in with its schema. So an
 * expression without a qualified name has no user's function, operator or type.
 */
final class HarmlessText {
  private static final String WORD = "(?:(?:\"_*+\")++|[a-z_][a-z0-9_]*+)";
  private static final String NAME = WORD + "\\." + WORD;
  private static final String BUILT_IN = "(?![^;]*?\\.(?!\\d))[^;]*";

  /**
   * Text that may name relations or types, but casts to no user's type, and calls no user's
   * routine.
   */
  private static final String ONLY_NAMES =
      "(?![^;]*?(?:::%1$s\\.|\\.%1$s\\(|OPERATOR\\())[^;]*".formatted(WORD);

  private static final String ACTION =
      String.join(
          "|",
          "ALTER %s SET (?:NOT NULL|DEFAULT |STATISTICS |STORAGE |COMPRESSION |\\()%s"
              .formatted(WORD, BUILT_IN),
          "ALTER %s ADD GENERATED [A-Z ]+ \\(SEQUENCE NAME %s %s".formatted(WORD, NAME, BUILT_IN),
          "ADD CONSTRAINT %s CHECK %s NOT VALID".formatted(WORD, BUILT_IN),
          "ADD CONSTRAINT %s FOREIGN KEY [^.;]* REFERENCES %s\\(%s NOT VALID"
              .formatted(WORD, NAME, BUILT_IN),
          "ADD CONSTRAINT %s (?:PRIMARY KEY|UNIQUE) %s".formatted(WORD, BUILT_IN),
          "(?:DROP|VALIDATE) CONSTRAINT " + WORD,
          "ATTACH PARTITION %s %s".formatted(NAME, BUILT_IN),
          "(?:REPLICA IDENTITY |(?:RE)?SET \\(|ENABLE |DISABLE |FORCE )" + BUILT_IN);

  private static final String ONE_CHANGE =
      String.join(
          "|",
          "ALTER TABLE (?:ONLY )?%s (?:%s)".formatted(NAME, ACTION),
          "ALTER INDEX %1$s ATTACH PARTITION %1$s".formatted(NAME),
          "ALTER SEQUENCE %1$s OWNED BY %1$s\\.%2$s".formatted(NAME, WORD),
          "CREATE TRIGGER [^.;]* ON %1$s [^.;]* EXECUTE FUNCTION %1$s\\([^.;]*".formatted(NAME),
          "(?:CREATE POLICY|DROP POLICY IF EXISTS) %s ON %s%s".formatted(WORD, NAME, BUILT_IN),
          "SELECT tidemark\\.check_bound\\([^.;]*");

  private static final Pattern CHANGE =
      Pattern.compile("\\A(?:(?:%s)(?:; |\\z))++\\z".formatted(ONE_CHANGE));
  private static final Pattern VIEW =
      Pattern.compile("\\ACREATE VIEW %s %s\\z".formatted(NAME, ONLY_NAMES));

  /** Its body is a string, which is not looked at. */
  private static final Pattern ROUTINE =
      Pattern.compile(
          ("\\ACREATE OR REPLACE (?:FUNCTION|PROCEDURE) %1$s\\((?=[^;]*\n LANGUAGE (?:sql|plpgsql)\n)%2$s\nAS \\$_++\\$\n"
                  + "(?:; ALTER ROUTINE [^;]* SECURITY INVOKER)?(?:; REVOKE ALL ON ROUTINE [^;]* FROM PUBLIC)?\\z")
              .formatted(NAME, ONLY_NAMES));

  private HarmlessText() {}

  static boolean changesTable(String sql) {
    return matches(CHANGE, sql);
  }

  static boolean createsView(String sql) {
    return matches(VIEW, sql);
  }

  static boolean createsRoutine(String sql) {
    return matches(ROUTINE, sql);
  }

  private static boolean matches(Pattern pattern, String sql) {
    return SqlText.find(pattern, sql).findAny().isPresent();
  }
}
