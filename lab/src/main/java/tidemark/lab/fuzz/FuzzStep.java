package tidemark.lab.fuzz;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.node.base.config.ConfigException;

/** One line of a statement log, such as {@code 2: COMMIT} or {@code ! kill_tidemark}. */
sealed interface FuzzStep {
  /** Separates a line of the statement log from the note on its outcome. */
  String NOTE = "  --> ";

  Pattern LINE = Pattern.compile("([0-9]): (.+)|! ([a-z_]+) ?(.*)");

  String line();

  /** SQL for one of the source's sessions. */
  record Sql(int session, String text) implements FuzzStep {
    @Override
    public String line() {
      return session + ": " + text;
    }
  }

  /** Anything but SQL. */
  record Control(Action action, String argument) implements FuzzStep {
    @Override
    public String line() {
      return ("! " + action.name().toLowerCase(Locale.ROOT) + " " + argument).strip();
    }
  }

  enum Action {
    /**
     * The first line of a log: the versions of source and replica and the number of shards. The
     * number of copies, {@code wait} or {@code continue}, and the layout may follow.
     */
    SERVERS,
    START_TIDEMARK,
    /**
     * Waits for the consistent LSN to reach the source's, while transactions stay open, or for the
     * site to wait for a closed table.
     */
    CATCH_UP,
    /**
     * Rolls back what is open, and waits until every table that can be replicated is readable and
     * up to date. For a site that waits, the other tables are dropped first.
     */
    SETTLE,
    /** Catches up, and at once reads the named table, which must not be closed. */
    EXPECT_OPEN,
    /** Settles, and makes the patterns, which blanks separate, the new {@code exclude}. */
    EXCLUDE,
    RESYNC,
    /** Runs {@code tidemark resync --all} to its end, and settles. */
    RESYNC_ALL,
    /** Runs {@code tidemark verify}, which must not report a difference. */
    VERIFY,
    /** Cancels the statement that the numbered session is waiting in. */
    CANCEL,
    KILL_SESSION,
    /** Kills Tidemark, if it runs, and starts it again. */
    KILL_TIDEMARK,
    /** Kills Tidemark, and leaves it down until {@code kill_tidemark}. */
    BEGIN_BACKLOG,
    KILL_TIDEMARK_CONNECTIONS,
    CRASH_SOURCE,
    /** Crashes the numbered server of the replica. */
    CRASH_REPLICA
  }

  /** Empty for a blank line or a comment. */
  static Optional<FuzzStep> parse(String line) {
    if (line.isBlank() || line.startsWith("#")) {
      return Optional.empty();
    }
    Matcher parts = LINE.matcher(line.split(NOTE, 2)[0].strip());
    if (!parts.matches()) {
      throw new ConfigException(
          "cannot read a line of the statement log",
          line,
          "Write \"SESSION: SQL\" or \"! ACTION ARGUMENT\", as docs/internals/fuzzing.md describes.");
    }
    return Optional.of(
        parts.group(1) != null
            ? new Sql(Integer.parseInt(parts.group(1)), parts.group(2))
            : new Control(Action.valueOf(parts.group(3).toUpperCase(Locale.ROOT)), parts.group(4)));
  }
}
