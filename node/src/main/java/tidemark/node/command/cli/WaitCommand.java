package tidemark.node.command.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.bootstrap.setup.SourcePositionCheck;
import tidemark.node.role.SameReplicatorCheck;
import tidemark.node.status.ClosedTables;
import tidemark.node.status.LsnWaiter;
import tidemark.node.status.StatusText;
import tidemark.node.status.Wholeness;

@Command(
    name = "wait",
    description = {
      "Wait until readers of the replica see an LSN.",
      "Without --lsn, that is all that the source has committed by now.",
      "Tables that are closed there are named, with the reason and the fix."
    },
    footer = {
      "%nExamples:",
      "  tidemark wait",
      "  lsn=$(psql -At ledger -c 'SELECT pg_current_wal_insert_lsn()')",
      "  tidemark wait --lsn $lsn --timeout 10s",
      "%nIn SQL, on the replica: CALL tidemark.wait_for_lsn('16/B374D848', '10s');"
    })
final class WaitCommand implements Callable<Integer> {
  private static final long CLOSED_POLL_MILLIS = 200;

  private record Result(String lsn, String consistentLsn, ClosedTables closed) {}

  @Mixin private ReplicatorOptions replicator;

  @Option(names = "--lsn", paramLabel = "LSN", description = "Such as 16/B374D848.")
  private Optional<Lsn> lsn = Optional.empty();

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "Fail after so long, such as 10s or 5min (default: never).")
  private Optional<Duration> timeout = Optional.empty();

  @Option(
      names = "--site",
      paramLabel = "NAME",
      description = "The site to wait for (default: the first).")
  private Optional<String> site = Optional.empty();

  @Option(
      names = "--replica",
      paramLabel = "URI",
      description = "With --lsn, on a machine that has no configuration.")
  private Optional<String> replica = Optional.empty();

  // Makes sure that every table answers; there is no gain to measure. It is off since one table
  // that cannot be replicated would hang every script. Use it before a job that reads them all. See
  // journal/waiting-for-closed-tables.md.
  @Option(names = "--whole", description = "Also wait until no table is closed.")
  private boolean whole;

  @Override
  public Integer call() throws Exception {
    if (replica.isPresent() && lsn.isEmpty()) {
      throw new ConfigException("--replica needs --lsn", "", "");
    }
    Optional<Config> config =
        replica.isPresent() ? Optional.empty() : Optional.of(replicator.databases());
    Site chosen =
        config
            .map(known -> site.map(known::site).orElse(known.sites().get(0)))
            .orElseGet(
                () -> Site.ofOneServer(Site.DEFAULT, OptionConverters.replica(replica.get())));
    if (config.isPresent()) {
      SameReplicatorCheck check =
          SameReplicatorCheck.ofReplica(config.get().withSites(List.of(chosen)));
      if (lsn.isEmpty()) {
        check.andSource();
      }
    }
    Optional<SourcePositionCheck.Look> before =
        lsn.isPresent()
            ? Optional.empty()
            : Optional.of(
                SourcePositionCheck.look(config.orElseThrow(), source(config.get()), Lsn.ZERO));
    Lsn target = lsn.orElseGet(() -> before.orElseThrow().endOfWal());
    LsnWaiter waiter = LsnWaiter.at(chosen, () -> config.flatMap(replicator::findAgain));
    long began = System.nanoTime();
    Lsn reached =
        waiter
            .await(target, timeout)
            .orElseThrow(
                () ->
                    new ProblemException(
                        "the replica has not reached %s in time".formatted(target),
                        waiter.explain(target),
                        "See \"tidemark status\"."));
    if (before.isPresent()) {
      // The replica may have passed the target long ago, in WAL that a restored source has lost.
      before.get().confirm(config.orElseThrow(), source(config.get()), reached);
    }
    Wholeness known = waiter.closedSince(reached);
    while (whole && !(known instanceof Wholeness.Whole)) {
      if (known instanceof Wholeness.Hidden) {
        throw new ConfigException(
            "this role may not see whether tables are closed",
            "The replica has reached %s.".formatted(target),
            "Make the role a member of pg_monitor, or leave out --whole.");
      } else if (timeout.filter(time -> System.nanoTime() - began > time.toNanos()).isPresent()) {
        throw notWhole(target, known);
      }
      Thread.sleep(CLOSED_POLL_MILLIS);
      known = waiter.closedSince(reached);
    }
    if (before.isEmpty()) {
      waiter.requireFollowedSource(timeout.map(time -> time.minusNanos(System.nanoTime() - began)));
    }
    Optional<ClosedTables> closed =
        known instanceof Wholeness.Closed some ? Optional.of(some.tables()) : Optional.empty();
    if (replicator.json) {
      System.out.println(
          Json.write(new Result(target.toString(), reached.toString(), closed.orElse(null))));
    } else {
      System.out.println(
          "Consistent at " + reached + (closed.isEmpty() ? "." : ", except for closed tables:"));
      closed.ifPresent(
          tables -> tables.details(StatusText.USUAL_ROWS).forEach(System.out::println));
    }
    if (closed.isEmpty() && !(known instanceof Wholeness.Whole)) {
      System.err.println("Whether tables are closed there is not known.");
    }
    return 0;
  }

  private static ProblemException notWhole(Lsn target, Wholeness known) {
    return known instanceof Wholeness.Closed closed
        ? new ProblemException(
            "the replica has reached %s, but tables are still closed".formatted(target),
            String.join("\n", closed.tables().details(StatusText.USUAL_ROWS)),
            "See \"tidemark status\".")
        : new ProblemException(
            "the replica has reached %s, but tables may be closed".formatted(target),
            "Tidemark has not reported on that LSN.",
            "See \"tidemark status\".");
  }

  private static DatabaseUri source(Config config) {
    if (!(config.source() instanceof DatabaseUri uri)) {
      throw new ConfigException("a generator has no current LSN", "", "Give --lsn.");
    }
    return uri;
  }
}
