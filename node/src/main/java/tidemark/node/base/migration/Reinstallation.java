package tidemark.node.base.migration;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.node.base.postgres.Sql;

/**
 * Derives, from the script that installs Tidemark in an empty database, one that brings an older
 * installation to the same definitions. It is for one transaction, and needs no answer from the
 * server, so that an administrator can put it into a function.
 *
 * <ul>
 *   <li>Functions, views, triggers and event triggers are replaced in place. A view or an event
 *       trigger that has not changed is left alone, and so is not locked.
 *   <li>Any other object is created if it is missing, and is never altered.
 *   <li>Grants are made again. So is a {@code DO} that makes or alters functions or event triggers,
 *       or revokes privileges.
 *   <li>Any other statement completes the object before it, as an index does a table. It runs only
 *       if that object has just been created.
 * </ul>
 */
public final class Reinstallation {
  /** Drops the functions that gave way to one of another signature, unless they are still used. */
  public static final String DROP_SUPERSEDED =
      Sql.load(Reinstallation.class, "drop-superseded.sql");

  private static final String NAME = "([^\\s(]+)";
  private static final Pattern ROUTINE = starting("CREATE (?:OR REPLACE )?(?:FUNCTION|PROCEDURE) ");
  private static final Pattern VIEW = starting("CREATE (?:OR REPLACE )?VIEW ");
  private static final Pattern TRIGGER = starting("CREATE (?:OR REPLACE )?TRIGGER ");
  private static final Pattern EVENT_TRIGGER = starting("CREATE EVENT TRIGGER ");
  private static final Pattern ENABLING = starting("ALTER EVENT TRIGGER ");
  private static final Pattern SCHEMA = starting("CREATE SCHEMA (?:IF NOT EXISTS )?");
  private static final Pattern UNNAMED_INDEX = starting("CREATE (?:UNIQUE )?INDEX ON ");
  private static final Pattern DEFINING =
      Pattern.compile(
          "(CREATE|ALTER) (OR REPLACE )?(FUNCTION|ROUTINE)|CREATE EVENT TRIGGER|REVOKE ");

  /** The setting that tells whether the last object was created by this transaction. */
  private static final String CREATED = "tidemark.has_created";

  /** The statements tell each other what they have done through these settings. */
  private static final String START =
      "SELECT set_config('%s', 'off', true), set_config('tidemark.installer', '', true),"
              .formatted(CREATED)
          + " set_config('tidemark.reinstalled', '0', true), set_config('tidemark.new_triggers', '', true)";

  private Reinstallation() {}

  /**
   * The script that upgrades what an older form of {@code installation} has made.
   *
   * @param kept functions whose present body is state, and which are only created if missing
   */
  public static String of(String installation, Set<String> kept) {
    List<String> statements = SqlStatements.of(installation);
    List<String> script = new ArrayList<>(List.of(START));
    for (int i = 0; i < statements.size(); i++) {
      String statement = statements.get(i);
      Matcher routine = ROUTINE.matcher(statement);
      if (!routine.lookingAt()) {
        script.add(repeated(statement));
      } else if (kept.contains(routine.group(1))) {
        script.add(filled("create-missing.sql", statement, ""));
      } else if (!isReplacedIn(statements.subList(i + 1, statements.size()), routine.group(1))) {
        script.add(filled("replace-routine.sql", orReplace(statement), routine.group(1)));
      }
    }
    return String.join(";\n", script) + ";\n";
  }

  /** The first definition of such a function is only for the installation itself. */
  private static boolean isReplacedIn(List<String> later, String function) {
    return later.stream()
        .anyMatch(each -> each.startsWith("CREATE OR REPLACE FUNCTION " + function + "("));
  }

  private static String repeated(String statement) {
    Matcher view = VIEW.matcher(statement);
    Matcher eventTrigger = EVENT_TRIGGER.matcher(statement);
    Matcher enabling = ENABLING.matcher(statement);
    Matcher schema = SCHEMA.matcher(statement);
    if (view.lookingAt()) {
      return filled("replace-view.sql", statement.substring(view.end()), view.group(1));
    } else if (eventTrigger.lookingAt()) {
      return filled("replace-event-trigger.sql", statement, eventTrigger.group(1));
    } else if (enabling.lookingAt()) {
      return filled("enable-event-trigger.sql", statement, enabling.group(1));
    } else if (schema.lookingAt()) {
      return filled("create-schema.sql", statement, schema.group(1));
    } else if (TRIGGER.matcher(statement).lookingAt()) {
      return orReplace(statement);
    } else if (statement.startsWith("CREATE ") && !UNNAMED_INDEX.matcher(statement).lookingAt()) {
      return filled("create-missing.sql", statement, "");
    } else if (statement.startsWith("GRANT ") || statement.startsWith("REVOKE ")) {
      return statement;
    } else if (statement.startsWith("DO ") && DEFINING.matcher(statement).find()) {
      return statement
          .replace("CREATE FUNCTION", "CREATE OR REPLACE FUNCTION")
          .replaceAll("CREATE EVENT TRIGGER (\\w+)", "DROP EVENT TRIGGER IF EXISTS $1; $0");
    }
    return filled("complete-created.sql", statement, "");
  }

  private static String orReplace(String statement) {
    return statement.replaceFirst("^CREATE (OR REPLACE )?", "CREATE OR REPLACE ");
  }

  private static String filled(String template, String statement, String name) {
    Map<String, String> values = new HashMap<>();
    values.put("statement", Sql.literal(statement));
    values.put("name", Sql.literal(name));
    values.put("created", Sql.literal(CREATED));
    return "DO " + Sql.literal(Sql.template(Reinstallation.class, template, values));
  }

  private static Pattern starting(String words) {
    return Pattern.compile(words + NAME);
  }
}
