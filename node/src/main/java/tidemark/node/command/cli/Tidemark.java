package tidemark.node.command.cli;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.ConfigException;

/** The {@code tidemark} command. */
@Command(
    name = "tidemark",
    versionProvider = VersionProvider.class,
    description = "Replicates a PostgreSQL database over many channels, whole transactions only.",
    abbreviateSynopsis = true,
    sortOptions = false,
    usageHelpAutoWidth = true,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT)
public final class Tidemark {
  private static final List<Class<?>> COMMANDS =
      List.of(
          CheckCommand.class,
          PlanCommand.class,
          RunCommand.class,
          NodeCommand.class,
          NodesCommand.class,
          StatusCommand.class,
          WaitCommand.class,
          PauseCommand.class,
          ResumeCommand.class,
          CutoffCommand.class,
          ExportCommand.class,
          VerifyCommand.class,
          ResyncCommand.class,
          ReplanCommand.class,
          ReloadCommand.class,
          RetireCommand.class,
          PromoteCommand.class,
          SwitchoverCommand.class,
          DestroyCommand.class,
          CertsCommand.class,
          GrantsCommand.class,
          CompletionCommand.class,
          HelpCommand.class);

  private static final String[] EXAMPLES = {
    "%nExamples:",
    "  tidemark run --source postgresql://db1/bank --replica postgresql://db2/bank",
    "  tidemark status --watch",
    "  tidemark help wait",
    "%nDatabases are named as for psql: by a URI or key=value pairs, with the PG*",
    "variables, ~/.pgpass and ~/.pg_service.conf for the rest.",
    "Exit codes: 0 fine, 1 failed, 2 bad usage or configuration."
  };

  private Tidemark() {}

  public static void main(String[] arguments) {
    System.exit(execute(arguments));
  }

  /**
   * Runs a command and returns its exit code. {@code more} are subcommands beyond the product's.
   */
  public static int execute(String[] arguments, Class<?>... more) {
    // Numbers are formatted into SQL and paths too, and some locales have digits of their own.
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    PasswordArguments.warnOfAny(arguments);
    String first = arguments.length > 0 ? arguments[0] : "";
    boolean isNode = Set.of("run", "node").contains(first);
    if (isNode) {
      WarmUp.node();
    }
    CommandLine line = new CommandLine(new Tidemark());
    subcommandsFor(first, more).forEach(line::addSubcommand);
    // Not in the annotation, from which the subcommands would inherit it.
    line.getCommandSpec().usageMessage().footer(EXAMPLES);
    if (isNode) {
      WarmUp.awaitLogging();
    }
    return line.setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Lsn.class, OptionConverters::lsn)
        .registerConverter(Duration.class, OptionConverters::duration)
        .setParameterExceptionHandler((mistake, given) -> explain(mistake))
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              if (!(failure instanceof ProblemException known)) {
                throw failure;
              }
              known.problems().forEach(problem -> command.getErr().println("ERROR: " + problem));
              return failure instanceof ConfigException ? 2 : 1;
            })
        .execute(arguments);
  }

  /** Building them all takes half a second, which only help and mistakes need. */
  private static List<Class<?>> subcommandsFor(String name, Class<?>... more) {
    List<Class<?>> all = Stream.concat(COMMANDS.stream(), Stream.of(more)).toList();
    List<Class<?>> named =
        all.stream().filter(each -> each.getAnnotation(Command.class).name().equals(name)).toList();
    return named.isEmpty() || Set.of("help", "completion").contains(name) ? all : named;
  }

  private static int explain(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    if (mistake.getMessage().contains("Missing required subcommand")) {
      command.usage(command.getErr());
      return 2;
    }
    // The parser quotes what it does not understand, which may be a URI.
    String safe =
        mistake
            .getMessage()
            .replaceAll("(://[^:/\\s]*:)\\S*@", "$1***@")
            .replaceAll("(?s)password\\s*=.*", "password=***");
    String hint =
        guess(mistake) + "See \"" + command.getCommandSpec().qualifiedName() + " --help\".";
    command.getErr().println("ERROR: " + new Problem(safe, "", hint));
    return 2;
  }

  private static String guess(ParameterException mistake) {
    if (!(mistake instanceof UnmatchedArgumentException unknown)) {
      return "";
    } else if (!unknown.getSuggestions().isEmpty()) {
      return "Did you mean " + unknown.getSuggestions().get(0) + "? ";
    }
    return mistake.getCommandLine().getCommandSpec().options().stream()
        .map(OptionSpec::longestName)
        .collect(Collectors.joining(", ", "The options are ", ". "));
  }
}
