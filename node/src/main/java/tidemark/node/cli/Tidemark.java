package tidemark.node.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import tidemark.core.ProblemException;
import tidemark.node.config.ConfigException;

/** The {@code tidemark} command. */
@Command(
    name = "tidemark",
    version = "tidemark 0.1.0",
    description = "Copies a PostgreSQL database over many channels, whole transactions only.",
    subcommands = {
      RunCommand.class,
      NodeCommand.class,
      StatusCommand.class,
      VerifyCommand.class,
      PromoteCommand.class,
      ResyncCommand.class,
      DestroyCommand.class,
      CertsCommand.class,
      GrantsCommand.class
    },
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT)
public final class Tidemark {
  private Tidemark() {}

  public static void main(String[] arguments) {
    System.exit(execute(arguments));
  }

  /**
   * Runs a command and returns its exit code. {@code more} are subcommands beyond the product's.
   */
  public static int execute(String[] arguments, Object... more) {
    CommandLine line = new CommandLine(new Tidemark());
    for (Object command : more) {
      line.addSubcommand(command);
    }
    CommandLine.IParameterExceptionHandler usual = line.getParameterExceptionHandler();
    return line.setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(
            (mistake, given) -> usual.handleParseException(withoutPasswords(mistake), given))
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              if (!(failure instanceof ProblemException known)) {
                throw failure;
              }
              known.problems().forEach(problem -> command.getErr().println("ERROR: " + problem));
              return failure instanceof ConfigException ? 2 : 1;
            })
        .execute(Secrets.restore(arguments));
  }

  /** The parser quotes what it does not understand, which may be a URI. */
  private static ParameterException withoutPasswords(ParameterException mistake) {
    String safe =
        mistake
            .getMessage()
            .replaceAll("(://[^:/\\s]*:)\\S*@", "$1***@")
            .replaceAll("(?s)password\\s*=.*", "password=***");
    return safe.equals(mistake.getMessage())
        ? mistake
        : new ParameterException(mistake.getCommandLine(), safe);
  }
}
