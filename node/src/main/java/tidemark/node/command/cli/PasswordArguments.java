package tidemark.node.command.cli;

import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps passwords out of the process list, where every user can read a command line. A JVM cannot
 * change its own, so the launcher moves each argument with a password into the environment, and
 * leaves the variable's name in its place.
 */
final class PasswordArguments {
  private static final Pattern MOVED = Pattern.compile("TIDEMARK_ARGUMENT_\\d+");
  private static final Pattern PASSWORD = Pattern.compile("://[^:/]*:.*@|password\\s*=");

  private PasswordArguments() {}

  static String[] restore(String[] arguments) {
    if (Stream.of(arguments).anyMatch(PASSWORD.asPredicate())) {
      System.err.println(
          "WARNING: other users can see this command line. Start it with the launcher, or keep"
              + " passwords in the configuration file or in ~/.pgpass.");
    }
    return Stream.of(arguments)
        .map(
            given ->
                MOVED.matcher(given).matches()
                    ? Objects.requireNonNullElse(System.getenv(given), given)
                    : given)
        .toArray(String[]::new);
  }
}
