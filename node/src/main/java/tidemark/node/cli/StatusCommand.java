package tidemark.node.cli;

import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.node.Json;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigException;
import tidemark.node.monitor.Status;
import tidemark.node.monitor.StatusClient;
import tidemark.node.monitor.StatusText;

@Command(
    name = "status",
    description = "Show the consistent LSN, how far behind it is, and what it is waiting for.",
    footer = {
      "%nExamples:",
      "  tidemark status --watch",
      "  tidemark status --config cluster.toml --json | jq .waiting_for",
      "%nThe exit code is 1 if no gate answers, and 0 whatever else is the matter."
    })
final class StatusCommand implements Callable<Integer> {
  private static final String HOME = "\033[H";
  private static final String CLEAR_LINE = "\033[K";
  private static final String CLEAR_REST = "\033[J";

  @Mixin private Locator locator;

  @Option(
      names = {"-w", "--watch"},
      paramLabel = "SECONDS",
      arity = "0..1",
      fallbackValue = "1",
      description = "Again every second, or so many. Off a terminal, one line each time.")
  private Optional<Double> watch = Optional.empty();

  @Option(names = "--all", description = "Every channel, node and copy, not just the worst ten.")
  private boolean all;

  @Override
  public Integer call() throws InterruptedException {
    if (watch.isPresent()) {
      watch(watch.get());
      return 0;
    }
    Status status = StatusClient.report(locator.config()).status();
    System.out.print(locator.json ? Json.write(status) + "\n" : text(status));
    return status.state() == Status.State.DOWN || isGone(status) ? 1 : 0;
  }

  private static boolean isGone(Status status) {
    return status.state() == Status.State.PROMOTED && status.gateLsn() == null;
  }

  /** Until Ctrl-C, or until whoever reads the output has gone. */
  private void watch(double seconds) throws InterruptedException {
    if (!(seconds >= 0.1 && seconds <= Duration.ofDays(1).toSeconds())) {
      throw new ConfigException("--watch must be from 0.1 to 86400 seconds", "", "");
    }
    for (; !System.out.checkError(); Thread.sleep((long) (seconds * 1000))) {
      Config config = locator.config(); // A "run" has another port after a restart.
      Status status = StatusClient.report(config).status();
      String time =
          LocalTime.now(ZoneId.systemDefault()).format(DateTimeFormatter.ofPattern("HH:mm:ss"));
      if (locator.json) {
        System.out.println(Json.write(status));
      } else if (Ansi.AUTO.enabled()) {
        String screen = text(status) + "\n" + time + "  Ctrl-C to leave\n";
        System.out.print(HOME + screen.replace("\n", CLEAR_LINE + "\n") + CLEAR_REST);
      } else {
        System.out.println(time + "  " + StatusText.printable(status.summary()));
      }
    }
  }

  private String text(Status status) {
    return StatusText.of(
        status, Ansi.AUTO.enabled(), all ? Integer.MAX_VALUE : StatusText.USUAL_ROWS);
  }
}
