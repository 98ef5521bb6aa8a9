package tidemark.node.command.cli;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Passwords on the command line, which every user can read. The launcher refuses those before a JVM
 * starts, so only a program that is started without it gets one.
 */
final class PasswordArguments {
  private static final Pattern PASSWORD = Pattern.compile("://[^:/@]*:[^/@]+@|password\\s*=");

  private PasswordArguments() {}

  static void warnOfAny(String[] arguments) {
    if (Stream.of(arguments).anyMatch(PASSWORD.asPredicate())) {
      System.err.println(
          "WARNING: other users can see this command line. Keep passwords in the configuration file"
              + " or in ~/.pgpass.");
    }
  }
}
