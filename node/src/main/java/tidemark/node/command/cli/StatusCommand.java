package tidemark.node.command.cli;

import java.net.InetSocketAddress;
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
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.task.Scope;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;
import tidemark.node.status.StatusServer;
import tidemark.node.status.StatusText;

@Command(
    name = "status",
    description = "Show the consistent LSN, how far behind it is, and what it is waiting for.",
    footer = {
      "%nExamples:",
      "  tidemark status --watch",
      "  tidemark status --config cluster.toml --json | jq .waiting_for",
      "  tidemark status --config cluster.toml --listen 127.0.0.1:8080",
      "%nThe exit code is 1 if no gate answers, and otherwise 0, even if there are problems."
    })
final class StatusCommand implements Callable<Integer> {
  private static final String HOME = "\033[H";
  private static final String CLEAR_REST = "\033[J";
  private static final String WRAP = "\033[?7h";
  private static final String NO_WRAP = "\033[?7l";

  /**
   * Unlike a newline, this never scrolls, so a small terminal loses the end and not the summary.
   */
  private static final String NEXT_LINE = "\033[K\033[E";

  @Mixin private ReplicatorOptions replicator;
  @Mixin private ListenOptions listen;

  @Option(
      names = {"-w", "--watch"},
      paramLabel = "SECONDS",
      arity = "0..1",
      fallbackValue = "1",
      description = "Repeat every SECONDS (default: 1). Into a file or pipe, one line each time.")
  private Optional<Double> watch = Optional.empty();

  @Option(names = "--all", description = "Every channel, node and copy, not just the worst ten.")
  private boolean all;

  private Config latest;

  @Override
  public Integer call() throws Exception {
    latest = replicator.config();
    Optional<InetSocketAddress> address = listen.plainAddress();
    if (address.isPresent()) {
      serve(address.get());
    } else if (watch.isPresent()) {
      watch(watch.get());
    } else {
      return once();
    }
    return 0;
  }

  private int once() throws InterruptedException {
    Status status = StatusClient.report(latest).status();
    System.out.print(replicator.json ? Json.write(status) + "\n" : text(status));
    // With a gate, a promoted site is only one of several.
    boolean promoted = status.state() == Status.State.PROMOTED && status.sites().isEmpty();
    return status.state() == Status.State.DOWN || promoted ? 1 : 0;
  }

  /**
   * Serves the status page from this command, which outlives the replicator and does not require
   * the browser to have the cluster's certificates.
   */
  private void serve(InetSocketAddress address) throws Exception {
    try (Scope scope = new Scope()) {
      String page = StatusServer.start(scope, this::config, address, Optional.empty());
      System.out.println("The status page is at " + page + " until Ctrl-C.");
      scope.join();
    }
  }

  /**
   * Rereads the settings, since a {@code run} has another port after each start. A file that is
   * invalid, as while it is being edited, is ignored.
   */
  private synchronized Config config() {
    if (latest.isAlone()) {
      try {
        latest = replicator.config();
      } catch (ConfigException e) {
        // What was read before will do.
      }
    }
    return latest;
  }

  /** Until Ctrl-C, or until whoever reads the output has gone. */
  private void watch(double seconds) throws InterruptedException {
    if (!(seconds >= 0.1 && seconds <= Duration.ofDays(1).toSeconds())) {
      throw new ConfigException("--watch must be from 0.1 to 86400 seconds", "", "");
    }
    for (; !System.out.checkError(); Thread.sleep((long) (seconds * 1000))) {
      Status status = StatusClient.report(config()).status();
      String time =
          LocalTime.now(ZoneId.systemDefault()).format(DateTimeFormatter.ofPattern("HH:mm:ss"));
      if (replicator.json) {
        System.out.println(Json.write(status));
      } else if (Ansi.AUTO.enabled()) {
        String screen = text(status).replaceFirst("\n\n", "\n\n" + NO_WRAP) + "\n";
        System.out.print(HOME + screen.replace("\n", NEXT_LINE) + time + CLEAR_REST + WRAP + "  ");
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
