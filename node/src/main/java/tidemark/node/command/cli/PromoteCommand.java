package tidemark.node.command.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.node.Json;
import tidemark.node.base.config.Accepted;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.command.promote.Differences;
import tidemark.node.command.promote.Promotion;
import tidemark.node.command.promote.PromotionInputs;
import tidemark.node.command.promote.PromotionReport;
import tidemark.node.command.promote.StepPutOffException;
import tidemark.node.role.LocalNodes;
import tidemark.node.role.SameReplicatorCheck;

@Command(
    name = "promote",
    description = {
      "Turn the replica into an ordinary writable database.",
      "If it is interrupted, run it again to resume."
    },
    footer = {
      "%nExamples:",
      "  tidemark promote                 # stops the source's writers; loses nothing",
      "  tidemark promote --source-lost   # after a disaster"
    })
final class PromoteCommand implements Callable<Integer> {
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

  @Mixin private AcceptOption accept;
  @Mixin private ConfirmationPrompt confirmation;

  @Override
  public Integer call() throws Exception {
    Optional<Config> config =
        replica.isPresent() ? Optional.empty() : Optional.of(accept.addTo(replicator.databases()));
    List<DatabaseUri> servers =
        config
            .map(known -> site(known).servers())
            .orElseGet(() -> Promotion.serversBehind(OptionConverters.replica(replica.get())));
    Optional<String> id = config.flatMap(this::checkBelongsTogether);
    UpgradeForPromotion.run(servers, id, sourceLost, choice(), confirmation);
    Optional<PromotionReport> report;
    try {
      report = attempt(config, id, servers);
      while (report.isEmpty()) {
        System.err.println("going on with the other steps");
        report = attempt(config, id, servers);
      }
    } catch (ProblemException e) {
      if (!sourceLost && config.filter(PromoteCommand::canBePlanned).isPresent()) {
        Promotion.warnIfSourceIsClosed((DatabaseUri) config.get().source(), System.err::println);
      }
      throw e;
    }
    System.out.println(replicator.json ? Json.write(report.get()) : report.get().text());
    Accepted accepted = config.map(Config::accepted).orElse(Accepted.NOTHING);
    Optional<Problem> difference =
        sourceLost ? Differences.afterLoss(report.get()) : Differences.in(report.get(), accepted);
    if (difference.isPresent()) {
      throw new ProblemException(List.of(difference.get()));
    }
    return 0;
  }

  /** Empty unless it has finished. Putting a step off costs it its session. */
  private Optional<PromotionReport> attempt(
      Optional<Config> config, Optional<String> id, List<DatabaseUri> servers) throws Exception {
    try (Scope scope = new Scope()) {
      AtomicReference<PromotionReport> report = new AtomicReference<>();
      scope.runInterruptibly("promote", () -> report.set(promote(scope, config, id, servers)));
      return Optional.of(report.get());
    } catch (StepPutOffException e) {
      return Optional.empty();
    } catch (SQLException e) {
      throw new ProblemException(
          "the promotion was interrupted",
          e.getMessage(),
          "Run \"tidemark promote\" again: it resumes where it stopped.");
    }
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

  private PromotionReport promote(
      Scope scope, Optional<Config> config, Optional<String> id, List<DatabaseUri> servers)
      throws Exception {
    Promotion promotion = new Promotion(scope, servers, System.err::println);
    if (acceptOldGrants) {
      promotion.acceptOldGrants();
    }
    promotion.choose(choice());
    Optional<PromotionInputs> begun = promotion.begun();
    if (begun.isEmpty() && id.isPresent()) {
      promotion.checkBelongsTo(id.get()); // A server may have been too slow for the first check.
    }
    return promotion.run(
        begun.isPresent() ? resume(promotion, begun.get(), config) : drain(promotion, config));
  }

  private PromotionChoice choice() {
    return new PromotionChoice(atLastWhole, Set.copyOf(withoutTables));
  }

  private PromotionInputs resume(
      Promotion promotion, PromotionInputs begun, Optional<Config> config) throws SQLException {
    Optional<DatabaseUri> source =
        config
            .map(Config::source)
            .filter(DatabaseUri.class::isInstance)
            .map(DatabaseUri.class::cast);
    return promotion.resumed(begun, source, sourceLost);
  }

  private PromotionInputs drain(Promotion promotion, Optional<Config> given) throws Exception {
    if (!sourceLost && given.filter(PromoteCommand::canBePlanned).isEmpty()) {
      throw new ConfigException(
          "a planned promotion needs the replicator, and a source that it can stop",
          "",
          "Give --data-dir or --config. If the source is gone, add --source-lost.");
    }
    if (given.isPresent()) {
      promotion.askOtherSites(given.get(), site(given.get())).forEach(System.err::println);
    } else {
      promotion.checkCopiesOfHead();
    }
    boolean withQueues = !sourceLost || given.filter(LocalNodes::mayHaveQueues).isPresent();
    Optional<PromotionInputs> former = promotion.ofFormerState(sourceLost, withQueues);
    if (former.isPresent()) {
      confirm(String.join("\n", former.get().notes()));
      return former.get();
    }
    if (!sourceLost) {
      Promotion.checkNoResyncIsPending(given.orElseThrow().replica());
    } else if (given.isEmpty()) {
      promotion.checkHeadNotReplaced();
    }
    promotion.previewWarnings(sourceLost, withQueues).forEach(System.err::println);
    if (!withQueues) {
      confirm("No queues are left: what has not reached the replica will be lost.");
      return PromotionInputs.withoutQueues();
    }
    confirm(
        sourceLost
            ? "What has not reached the queues will be lost."
            : "The source's database will be closed, and its clients disconnected.");
    try (Scope scope = new Scope()) {
      LocalNodes.Started local = LocalNodes.start(scope, given.orElseThrow());
      Config config = local.config();
      local
          .names()
          .forEach(name -> System.err.println("running the stopped node " + name + " meanwhile"));
      AtomicReference<PromotionInputs> basis = new AtomicReference<>();
      Task task =
          () ->
              basis.set(
                  sourceLost
                      ? promotion.drainQueues(config)
                      : promotion.drainSource(accept.addTo(config)));
      scope.runInterruptibly("drain", task);
      return basis.get();
    }
  }

  private static boolean canBePlanned(Config config) {
    return config.source() instanceof DatabaseUri && !config.members().isEmpty();
  }

  private void confirm(String consequence) throws IOException {
    System.err.println(consequence);
    confirmation.ask(
        "Promote the replica? A promoted database cannot be made a replica again.",
        "nothing was changed");
  }

  private Site site(Config config) {
    if (site.isEmpty() && config.sites().size() > 1) {
      throw new ConfigException(
          "there are several sites",
          "The sites are: " + config.sites().stream().map(Site::name).toList() + ".",
          "Give --site one of those.");
    }
    return site.map(config::site).orElse(config.sites().get(0));
  }
}
