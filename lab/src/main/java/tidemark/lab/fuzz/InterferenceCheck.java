package tidemark.lab.fuzz;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.lab.fuzz.FindingException.Kind;

/**
 * Recognizes harm to the source. The workload has no publication and no advisory lock, and names
 * nothing "tidemark", so an error or a lock wait that involves one of these is Tidemark's doing.
 */
final class InterferenceCheck {
  /** With these the server logs each lock wait, with the functions that it happened in. */
  static final Map<String, String> SERVER_SETTINGS =
      Map.of("log_lock_waits", "on", "deadlock_timeout", "15ms", "log_line_prefix", "%a|");

  /** What the workload's event trigger logs when it fires for DDL that is not the workload's. */
  static final String FOREIGN_DDL = "audit of foreign DDL";

  private static final Pattern TIDEMARKS_ERROR = Pattern.compile("publication|publish|tidemark");

  /** The classes are pg_publication, pg_publication_rel and pg_publication_namespace. */
  private static final Pattern TIDEMARKS_LOCK =
      Pattern.compile("tidemark|advisory lock|of class (6104|6106|6237) ");

  /**
   * Before SET UNLOGGED, SET EXPRESSION and DETACH CONCURRENTLY, Tidemark takes the very lock that
   * the command would take next.
   */
  private static final Pattern COMMANDS_OWN_LOCK =
      Pattern.compile(
          "LOCK (ONLY )?(?:public\\.)?(.+) IN (ACCESS|SHARE UPDATE) EXCLUSIVE MODE /\\* as the command will");

  private static final Pattern ENTRY_START =
      Pattern.compile("(?m)^(?=[^|\\n]*\\|(LOG|WARNING|ERROR|FATAL): )");

  private final boolean enabled;
  private int charactersChecked;

  InterferenceCheck(boolean enabled) {
    this.enabled = enabled;
  }

  void checkError(SQLException error, String statement) {
    // A session that is killed may be anywhere, also in one of Tidemark's functions.
    boolean killed = "57P01".equals(error.getSQLState());
    // A serializable transaction that can no longer commit fails at its next read, whoever makes
    // it.
    boolean doomed = error.getMessage().contains("as a pivot, during conflict out checking");
    boolean endedRightfulWait =
        List.of("57014", "55P03", "40P01").contains(String.valueOf(error.getSQLState()))
            && isCommandsOwnLock(error.getMessage(), statement);
    if (enabled
        && !killed
        && !doomed
        && !endedRightfulWait
        && TIDEMARKS_ERROR.matcher(error.getMessage()).find()) {
      throw new FindingException(
          Kind.SOURCE_ERROR,
          "%s%nfailed with %s: %s".formatted(statement, error.getSQLState(), error.getMessage()));
    }
  }

  /**
   * Checks what is new in the source's server log.
   *
   * @param installing whether Tidemark may still be creating its objects, which any audit will see
   */
  void checkServerLog(String log, boolean installing) {
    if (!enabled) {
      return;
    }
    for (String entry : ENTRY_START.split(log.substring(charactersChecked))) {
      boolean inWorkload = entry.startsWith(SourceSession.APPLICATION);
      if (inWorkload
          && entry.contains("still waiting for")
          && TIDEMARKS_LOCK.matcher(entry).find()
          && !isCommandsOwnLock(entry, entry)) {
        throw new FindingException(Kind.SOURCE_WAIT, "the source logged:\n" + entry.strip());
      }
      if (entry.contains("LOG:  " + FOREIGN_DDL) && (inWorkload || !installing)) {
        throw new FindingException(Kind.USER_TRIGGER_FIRED, "the source logged:\n" + entry.strip());
      }
    }
    charactersChecked = log.length();
  }

  /** The lock must be on the table that the command names, and on its children only if it is. */
  private static boolean isCommandsOwnLock(String context, String statement) {
    Matcher lock = COMMANDS_OWN_LOCK.matcher(context.replace("\"", ""));
    if (!lock.find()) {
      return false;
    }
    boolean withChildren = lock.group(1) == null;
    String action =
        !lock.group(3).equals("ACCESS")
            ? "DETACH PARTITION [^;]* CONCURRENTLY"
            : withChildren ? "SET EXPRESSION" : "SET (UNLOGGED|EXPRESSION)";
    return Pattern.compile(
            "ALTER TABLE %s(public\\.)?%s [^;]*%s"
                .formatted(withChildren ? "" : "(ONLY )?", Pattern.quote(lock.group(2)), action))
        .matcher(statement.replace("\"", ""))
        .find();
  }
}
