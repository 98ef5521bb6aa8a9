package tidemark.node.command.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.node.Json;
import tidemark.node.base.config.ConfigException;
import tidemark.node.command.verify.Verification;
import tidemark.node.command.verify.VerifyReport;
import tidemark.node.command.verify.VerifyReportText;
import tidemark.node.command.verify.VerifyRequest;

@Command(
    name = "verify",
    description = "Compare the source and the replica at one LSN, and name the rows that differ.",
    footer = {
      "%nExamples:",
      "  tidemark verify",
      "  tidemark verify --config cluster.toml --table public.accounts --json",
      "%nThe exit code is 0 only if all was compared, and is the same."
    })
final class VerifyCommand implements Callable<Integer> {
  private static final int MAX_ROWS = 1000;

  @Mixin private ReplicatorOptions replicator;

  @Option(
      names = "--table",
      arity = "1..*",
      paramLabel = "NAME",
      description = "Only these tables.")
  private List<String> tables = new ArrayList<>();

  @Option(
      names = "--copy",
      arity = "1..*",
      paramLabel = "NAME",
      description = "Only these copies or sites, named as in \"tidemark status\".")
  private List<String> copies = new ArrayList<>();

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "Queries at once on each server (default: ${DEFAULT-VALUE}).",
      defaultValue = "4")
  private int jobs;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Rows to name for each table (default: ${DEFAULT-VALUE}).",
      defaultValue = "100")
  private int limit;

  @Option(
      names = "--stall-timeout",
      paramLabel = "SECONDS",
      description = "How long a copy may make no progress (default: ${DEFAULT-VALUE}).",
      defaultValue = "30")
  private int timeout;

  // Saves reading every index (not measured). It is off since a damaged index gives wrong answers
  // too. Use it if an index of your own cannot be checked. See journal/verify.md.
  @Option(names = "--rows", description = "Compare only the rows, and no index or spare head.")
  private boolean rowsOnly;

  @Override
  public Integer call() throws Exception {
    if (jobs < 1 || timeout < 1 || limit < 1 || limit > MAX_ROWS) {
      throw new ConfigException(
          "--jobs and --stall-timeout must be at least 1, and --limit from 1 to " + MAX_ROWS,
          "",
          "");
    }
    VerifyRequest request =
        new VerifyRequest(tables, copies, jobs, limit, Duration.ofSeconds(timeout), rowsOnly);
    VerifyReport report =
        new Verification(
                replicator.databases(), request, replicator.json ? step -> {} : System.err::println)
            .run();
    System.out.print(replicator.json ? Json.write(report) + "\n" : VerifyReportText.of(report));
    return report.verdict() == VerifyReport.Verdict.SAME ? 0 : 1;
  }
}
