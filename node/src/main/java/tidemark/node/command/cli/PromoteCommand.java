package tidemark.node.command.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.node.Json;
import tidemark.node.base.config.Accepted;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.bootstrap.setup.UndoneSwitchover;
import tidemark.node.command.promote.Differences;
import tidemark.node.command.promote.DryRun;
import tidemark.node.command.promote.LoneCopyCheck;
import tidemark.node.command.promote.LostChoice;
import tidemark.node.command.promote.Promotion;
import tidemark.node.command.promote.PromotionHooks;
import tidemark.node.command.promote.PromotionReport;
import tidemark.node.command.promote.PromotionRequest;
import tidemark.node.io.replica.versions.cutoff.KeptCutoffs;
import tidemark.node.role.SameReplicatorCheck;

@Command(
    name = "promote",
    description = {
      "Turn the replica into an ordinary writable database.",
      "If it is interrupted, run it again to resume."
    },
    footer = {
      "%nExamples:",
      "  tidemark promote --dry-run       # says what would happen",
      "  tidemark promote                 # stops the source's writers; loses nothing",
      "  tidemark promote --source-lost   # after a disaster"
    })
final class PromoteCommand implements Callable<Integer>, PromotionHooks {
  private static final String ACTION = "the promotion";

  @Mixin private ReplicatorOptions replicator;

  // Promotes without waiting for the source; there is no gain to measure. It is off since commits
  // that were not captured are lost, and the source is not stopped. Use it only when the source is
  // gone for good. See journal/promotion.md.
  @Option(
      names = "--source-lost",
      description = "Do without the source: promote what the queues and the replica hold.")
  private boolean sourceLost;

  @Option(
      names = "--replica",
      paramLabel = "URI",
      description = "The replica or its head, if nothing else is left. No queues are read.")
  private Optional<String> replica = Optional.empty();

  // Promotes a copy without its head; there is no gain to measure. It is off since a copy knows no
  // other server of its site, and those would go on. Use it once they are stopped or lost. See
  // journal/bugs/a-copy-was-promoted-beside-its-head.md.
  @Option(
      names = "--others-stopped",
      description =
          "The site's servers that this command cannot reach are stopped or lost, and stay so.")
  private boolean othersStopped;

  @Option(
      names = "--site",
      paramLabel = "NAME",
      description = "The site to promote, if there are several.")
  private Optional<String> site = Optional.empty();

  // Gives users their rights at once; there is no gain to measure. It is off since a lost REVOKE
  // would be undone. Use it after checking the grants that the promotion lists. See
  // journal/bugs/promotion-made-a-grant-that-had-been-revoked.md.
  @Option(
      names = "--accept-old-grants",
      description =
          "Make the source's grants even if its last DDL was lost, and may have revoked one.")
  private boolean acceptOldGrants;

  // These two decide what a failover gives up; there is no gain to measure. They are off since each
  // loses commits or tables, and only the operator knows which matter. The refusal says when one is
  // needed. See journal/waiting-for-closed-tables.md.
  @Option(
      names = "--at-last-whole",
      description =
          "If tables are closed, end at the last LSN before that, and leave out the later commits.")
  private boolean atLastWhole;

  @Option(
      names = "--without-table",
      paramLabel = "TABLE",
      description =
          "Promote although this closed table is missing. Repeat it for each, as schema.table.")
  private List<String> withoutTables = List.of();

  @Option(
      names = "--dry-run",
      description =
          "Change nothing: list the obstacles, what would be left out, and the time to expect.")
  private boolean dryRun;

  @Mixin private AcceptOption accept;
  @Mixin private WithoutCutoffsOption withoutCutoffs;
  @Mixin private ConfirmationPrompt confirmation;

  private List<DatabaseUri> servers = List.of();

  /** The replicator, if it is to bring the site further commits of the source. */
  private Optional<Config> draining = Optional.empty();

  @Override
  public Integer call() throws Exception {
    Optional<Config> config =
        replica.isPresent() ? Optional.empty() : Optional.of(accept.addTo(replicator.databases()));
    servers =
        config
            .map(known -> known.namedOrOnlySite(site).servers())
            .orElseGet(
                () -> PromotionRequest.serversBehind(OptionConverters.replica(replica.get())));

    if (replica.isPresent() && !othersStopped) {
      LoneCopyCheck.refuse(servers.get(0));
    }
    config.ifPresent(known -> UndoneSwitchover.refusePromotionOf(known, servers));
    Optional<String> id = config.flatMap(this::checkBelongsTogether);
    PromotionChoice choice = new PromotionChoice(atLastWhole, Set.copyOf(withoutTables));
    PromotionRequest request =
        new PromotionRequest(
            servers,
            config.map(
                known -> new PromotionRequest.Replicator(known, known.namedOrOnlySite(site), id)),
            sourceLost,
            choice,
            acceptOldGrants,
            othersStopped);
    draining = config.filter(unused -> !sourceLost);
    if (dryRun) {
      checkSelection();
      DryRun.Forecast forecast = withCutoffs(DryRun.of(request));
      System.out.println(replicator.json ? Json.write(forecast) : forecast.text());
      return forecast.problems().isEmpty() ? 0 : 1;
    }
    UpgradeForPromotion.run(servers, id, sourceLost, choice, confirmation);
    if (sourceLost && othersStopped) {
      LostChoice.takeBack(servers, System.err::println);
    }
    PromotionReport report = Promotion.run(request, System.err::println, this);
    System.out.println(replicator.json ? Json.write(report) : report.text());
    Accepted accepted = config.map(Config::accepted).orElse(Accepted.NOTHING);
    Optional<Problem> difference =
        sourceLost ? Differences.afterLoss(report) : Differences.in(report, accepted);
    if (difference.isPresent()) {
      throw new ProblemException(List.of(difference.get()));
    }
    return 0;
  }

  /**
   * Returns the replicator's id. What stands at the address of a source that is lost does not
   * matter.
   */
  private Optional<String> checkBelongsTogether(Config config) {
    SameReplicatorCheck check = SameReplicatorCheck.ofReplica(config);
    if (!sourceLost) {
      check.andSource();
    }
    return check.replicator();
  }

  private void checkSelection() throws InterruptedException {
    if (draining.isPresent()) {
      replicator.checkFileSelectsTheSame(draining.get());
    }
  }

  private DryRun.Forecast withCutoffs(DryRun.Forecast forecast) {
    List<Problem> problems = new ArrayList<>(forecast.problems());
    List<String> notes = new ArrayList<>(forecast.notes());
    KeptCutoffs cutoffs = KeptCutoffs.on(servers);
    noteOf(cutoffs).ifPresent(notes::add);
    withoutCutoffs.obstacle(cutoffs, ACTION).filter(unused -> !sourceLost).ifPresent(problems::add);
    return new DryRun.Forecast(
        problems, forecast.leftOut(), notes, forecast.secondsWithoutWrites());
  }

  private static Optional<String> noteOf(KeptCutoffs cutoffs) {
    return cutoffs.names().stream()
        .reduce("%s, %s"::formatted)
        .map("These cut-offs end on this site: %s."::formatted);
  }

  @Override
  public void confirm(String consequence) throws IOException, InterruptedException {
    checkSelection();
    KeptCutoffs cutoffs = KeptCutoffs.on(servers);
    if (!sourceLost) {
      withoutCutoffs.require(cutoffs, ACTION);
    }
    noteOf(cutoffs).ifPresent(System.err::println);
    System.err.println(consequence);
    confirmation.ask(
        "Promote the replica? A promoted database cannot be made a replica again.",
        "nothing was changed");
  }
}
