package tidemark.node.command.cli;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.base.terminal.ProgressBar;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.SourcePositionCheck;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.versions.cutoff.KeptCutoffs;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.TableResyncSource;
import tidemark.node.role.SameReplicatorCheck;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;

@Command(
    name = "resync",
    description = {
      "Copy tables from the source again.",
      "All other tables go on. On real tables these do too; otherwise they raise SQLSTATE 40001 meanwhile."
    },
    footer = {
      "%nExamples:",
      "  tidemark resync public.accounts public.holds",
      "  tidemark resync --all"
    })
final class ResyncCommand implements Callable<Integer> {
  private static final long POLL_MILLIS = 500;

  /** Until then the status may show a failure from before the request. */
  private static final int LOOKS_UNTIL_FRESH = 6;

  @Mixin private ReplicatorOptions replicator;

  @Parameters(
      arity = "0..*",
      paramLabel = "TABLE",
      description = "As schema.table. A partitioned table stands for all its partitions.")
  private List<String> names = List.of();

  // Recovers from a lost slot, and keeps the replica's grants and users' objects; that gain was not
  // measured. It is off since readers are refused until all is copied again. Use it when the status
  // asks for it. See journal/full-resync.md.
  @Option(
      names = "--all",
      description =
          "Copy all tables, with a new slot: after the slot was lost, or Tidemark's objects on the source were damaged. Asks for confirmation.")
  private boolean all;

  @Mixin private WithoutCutoffsOption withoutCutoffs;
  @Mixin private ConfirmationPrompt confirmation;

  // Frees the shell, and makes no resync faster (not measured). It is off so that exit code 0 means
  // that readers get the new rows. Use it if "wait --whole" follows. See journal/resync.md.
  @Option(names = "--no-wait", description = "Return as soon as the resync has been requested.")
  private boolean noWait;

  /** {@code pendingSites} stand still, and get the tables when they go on. */
  record Result(List<String> tables, String requestedAt, boolean done, List<String> pendingSites) {}

  /** {@code lsn} is that of the resync, and null until it is done. */
  record ResultOfAll(boolean all, boolean done, String lsn, List<String> pendingSites) {}

  @Override
  public Integer call() throws Exception {
    if (all != names.isEmpty()) {
      throw new ConfigException(
          "name some tables, or give --all, but not both", "", "See \"tidemark resync --help\".");
    }
    return all ? resyncAll() : resyncNamed();
  }

  private int resyncAll() throws Exception {
    Config config = replicator.databases();
    replicator.checkFileNamesAll(config);
    replicator.checkFileSelectsTheSame(config);
    SameReplicatorCheck.ofAll(config);
    FullResyncRun run = new FullResyncRun(config, () -> replicator.findAgain(config));
    withoutCutoffs.require(KeptCutoffs.onAllSites(config), "a resync of all tables");
    run.request(confirmation);
    System.err.println("Requested a resync of all tables.");
    Optional<Lsn> copied = noWait ? Optional.empty() : run.await();
    if (replicator.json) {
      System.out.println(
          Json.write(
              new ResultOfAll(
                  true,
                  copied.isPresent(),
                  copied.map(Lsn::toString).orElse(null),
                  run.pendingSites())));
    } else {
      System.out.println(
          copied
              .map(lsn -> "Done, as of " + lsn + SiteWait.exception(run.pendingSites()))
              .orElse(
                  "The resync starts as soon as Tidemark runs. \"tidemark status\" shows the progress."));
    }
    return 0;
  }

  private int resyncNamed() throws Exception {
    Config config = replicator.config();
    SameReplicatorCheck.ofAll(config);
    List<Integer> tables = new ArrayList<>();
    try (Scope scope = new Scope()) {
      // A request below the replica's position would never be read.
      Optional<SourcePositionCheck.Look> before =
          config.source() instanceof DatabaseUri source
              ? Optional.of(SourcePositionCheck.look(config, source, consistent(config)))
              : Optional.empty();
      Lsn asked =
          ask(scope, config, onAnyCopy(config, copy -> Setup.on(new Installation(copy))), tables);
      if (!replicator.json) {
        System.out.println("Requested a resync of " + String.join(", ", names) + ".");
      }
      List<String> pending = List.of();
      if (!noWait) {
        await(config, asked, tables);
        // Queues that were stopped may have taken the replica past the request, with lost WAL.
        Lsn opened = consistent(config);
        if (config.source() instanceof DatabaseUri source) {
          before.orElseThrow().confirm(config, source, opened);
        }
        pending =
            SiteWait.pending(
                config.sites(),
                () -> replicator.findAgain(config),
                opened,
                namesOf(config, tables));
      }
      if (replicator.json) {
        System.out.println(Json.write(new Result(names, asked.toString(), !noWait, pending)));
      } else {
        System.out.println(
            noWait
                ? "\"tidemark status\" shows the progress."
                : "Done" + SiteWait.exception(pending));
      }
      return 0;
    }
  }

  private static Lsn consistent(Config config) {
    return onAnyCopy(config, ResyncCommand::applied);
  }

  /** A site that waits for some other table shows its readers less than this. */
  private static Optional<Lsn> applied(Session copy) throws SQLException {
    Installation installation = new Installation(copy);
    return installation.consistent().isEmpty()
        ? Optional.empty()
        : Optional.of(installation.applied());
  }

  interface CopyQuery<T> {
    Optional<T> ask(Session copy) throws SQLException;
  }

  /** The answer of the first copy that is up and has finished its initial sync. */
  static <T> T onAnyCopy(Config config, CopyQuery<T> question) {
    Problem problem =
        new Problem(
            "the replica has not finished its initial sync",
            "",
            "Wait for the initial sync; see \"tidemark status\".");
    for (Copy copy : config.copies()) {
      Database database = Database.replica(copy.uri());
      try (Scope scope = new Scope()) {
        Optional<T> answer = question.ask(database.open(scope, "resync"));
        if (answer.isPresent()) {
          return answer.get();
        }
      } catch (SQLException e) {
        problem = database.cannotUse(e);
      }
    }
    throw new ProblemException(List.of(problem));
  }

  private Lsn ask(Scope scope, Config config, Setup setup, List<Integer> tables) {
    Source source = Source.of(config);
    try {
      TableResyncSource resyncSource =
          source
              .tableResyncSource(scope, setup.slot())
              .orElseThrow(
                  () -> new ConfigException("only a PostgreSQL source can be resynced", "", ""));
      for (String name : names) {
        List<Integer> found = resyncSource.tablesUnder(name);
        if (found.isEmpty()) {
          throw new ConfigException(
              "no replicated table is named " + name,
              "",
              "Write it as schema.table, with the name that it has on the source now.");
        }
        tables.addAll(found);
      }
      return resyncSource.announce(
          new SchemaChange.Close(tables, ClosureReason.Cause.REQUESTED, ""));
    } catch (SQLException e) {
      throw new ProblemException(List.of(source.cannotUse(e)));
    }
  }

  private static void await(Config config, Lsn asked, List<Integer> tables)
      throws InterruptedException {
    try (ProgressBar bar = new ProgressBar()) {
      int looksSinceRead = 0;
      for (long done;
          (done = onAnyCopy(config, copy -> done(copy, asked, tables))) < tables.size(); ) {
        Optional<Status> now = StatusClient.ask(config);
        if (now.filter(status -> hasRead(status, asked)).isPresent()
            && ++looksSinceRead > LOOKS_UNTIL_FRESH) {
          checkNotHeldByFailure(now.get(), tables);
        }
        String news =
            now.map(
                    status ->
                        status.waitingFor() == null
                            ? String.join(" ", status.warnings())
                            : status.summary())
                .orElse("Tidemark is not running.");
        bar.update(
            (done + fractionDoneIn(news)) / tables.size(),
            "%d of %d tables. %s".formatted(done, tables.size(), news));
        Thread.sleep(POLL_MILLIS);
      }
    }
  }

  private static List<String> namesOf(Config config, List<Integer> tables) {
    Catalog catalog =
        onAnyCopy(config, copy -> Optional.of(new CatalogVersions(copy).latest().source()));
    return tables.stream().map(catalog::nameOf).toList();
  }

  private static boolean hasRead(Status status, Lsn asked) {
    return status.gateLsn() != null && Lsn.parse(status.gateLsn()).covers(asked);
  }

  /**
   * A site that stops short of the commit which records a failure never has it in its catalog. It
   * may also know the table by an older name.
   */
  private static void checkNotHeldByFailure(Status status, List<Integer> tables) {
    List<Problem> failures =
        status.sites().stream()
            .filter(site -> site.closed() != null && !status.gateLsn().equals(site.gateLsn()))
            .flatMap(site -> site.closed().tables().stream())
            .filter(table -> table.needsOperator() && tables.contains(table.oid().intValue()))
            .map(table -> new Problem("cannot resync " + table.name(), table.reason(), table.fix()))
            .distinct()
            .toList();
    if (!failures.isEmpty()) {
      throw new ProblemException(failures);
    }
  }

  /** The fraction done of the current table, which ends capture's progress message. */
  private static double fractionDoneIn(String news) {
    Matcher percent = Pattern.compile("(\\d+)%$").matcher(news);
    return percent.find() ? Integer.parseInt(percent.group(1)) / 100.0 : 0;
  }

  /**
   * How many of the tables have been resynced. Fails if one of them will not be, however long we
   * wait.
   */
  private static Optional<Long> done(Session copy, Lsn asked, List<Integer> tables)
      throws SQLException {
    Optional<Lsn> consistent = applied(copy);
    if (consistent.isEmpty() || !consistent.get().covers(asked)) {
      return consistent.map(early -> 0L);
    }
    Catalog catalog = new CatalogVersions(copy).readableAt(consistent.get());
    List<Problem> failures = new ArrayList<>();
    for (int table : tables) {
      ClosureReason closure = catalog.closed().get(table);
      if (catalog.isStale(table) && closure.cause().needsOperator()) {
        failures.add(
            new Problem(
                "cannot resync %s".formatted(catalog.nameOf(table)),
                closure.reason(),
                closure.cause().fix()));
      }
    }
    if (!failures.isEmpty()) {
      throw new ProblemException(failures);
    }
    return Optional.of(tables.stream().filter(table -> !catalog.isClosed(table)).count());
  }
}
