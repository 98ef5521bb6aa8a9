package tidemark.node.command.promote;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import tidemark.core.ProblemException;
import tidemark.core.promotion.PromotionMachine;
import tidemark.core.promotion.PromotionMachine.Action;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.InjectionPoints;
import tidemark.node.base.task.Scope;
import tidemark.node.command.promote.Preparation.Drained;
import tidemark.node.command.promote.contents.ContentsCopy;
import tidemark.node.command.promote.convert.ConversionPhase;
import tidemark.node.io.replica.PromotedCheck;

/** Promotes a site: it carries out the actions of a {@link PromotionMachine}. */
public final class Promotion {
  private final PromotionRequest request;
  private final ReachableServers reachable;
  private final Drained drained;
  private final ProgressListener listener;
  private final PromotionHooks hooks;

  private Promotion(
      PromotionRequest request,
      ReachableServers reachable,
      Drained drained,
      ProgressListener listener,
      PromotionHooks hooks) {
    this.request = request;
    this.reachable = reachable;
    this.drained = drained;
    this.listener = listener;
    this.hooks = hooks;
  }

  /** Runs a promotion to its end. It resumes from wherever an earlier one stopped. */
  public static PromotionReport run(
      PromotionRequest request, ProgressListener listener, PromotionHooks hooks) throws Exception {
    try {
      while (true) {
        try (Scope scope = new Scope()) {
          AtomicReference<PromotionReport> report = new AtomicReference<>();
          scope.runInterruptibly(
              "promote", () -> report.set(attempt(scope, request, listener, hooks)));
          return report.get();
        } catch (StepPutOffException e) {
          listener.say("going on with the other steps"); // That has cost it its session.
        } catch (SQLException e) {
          throw new ProblemException(
              "the promotion was interrupted",
              e.getMessage(),
              "Run \"tidemark promote\" again: it resumes where it stopped.");
        }
      }
    } catch (ProblemException e) {
      if (!request.sourceLost() && request.canBePlanned()) {
        OldSource.warnIfClosed(request.source().orElseThrow(), listener);
      }
      throw e;
    }
  }

  /** Ends a promotion that {@link PromotionHooks#tidiesLater}. Returns all that it has left out. */
  public static List<PromotionReport.LeftOut> tidy(DatabaseUri promoted, ProgressListener listener)
      throws Exception {
    InjectionPoints.reach("before-tidying");
    try (Scope scope = new Scope()) {
      SiteServer server = SiteServer.open(scope, promoted, listener).orElseThrow();
      server.session().withNetworkTimeout(Duration.ZERO);
      scope.runInterruptibly(
          "promote",
          () ->
              new StepRunner(scope, server, DatabaseSettings.UNKNOWN, 0)
                  .run(ConversionPhase.TIDY, false));
      return new StoredSteps(server.session()).leftOut();
    }
  }

  private static PromotionReport attempt(
      Scope scope, PromotionRequest request, ProgressListener listener, PromotionHooks hooks)
      throws Exception {
    ReachableServers reachable = new ReachableServers(scope, request.servers(), listener);
    Optional<PromotionInputs> begun = new Resumption(request, reachable).inputs(hooks);
    Drained drained;
    if (begun.isPresent()) {
      drained = new Drained(begun.get());
    } else {
      drained = new Preparation(scope, request, reachable, listener, hooks).run();
      hooks.beforeFence(drained.inputs().gate());
    }
    return new Promotion(request, reachable, drained, listener, hooks).fromTheFence(scope);
  }

  private PromotionReport fromTheFence(Scope scope) throws Exception {
    long started = System.nanoTime();
    PromotionMachine machine = new PromotionMachine(reachable.phases());
    PromotionInputs inputs =
        drained.source().isPresent()
            ? drained.inputs().withStop(drained.source().get().keepStopped())
            : drained.inputs();
    ChosenServers chosen = ChosenServers.among(reachable, untilDecided(machine, inputs));
    for (SiteServer server : chosen.all()) {
      server.session().withNetworkTimeout(Duration.ZERO);
      new StoredSteps(server.session()).upgrade();
    }
    List<SiteServer> servers = reachable.servers();
    machine.chosen(
        servers.indexOf(chosen.primary()), chosen.donors().stream().map(servers::indexOf).toList());

    PromotionPlanner planner = new PromotionPlanner(chosen, inputs, request.choice());
    Conversion conversion =
        new Conversion(scope, chosen, listener, started, request.applyConnections());
    for (Optional<Action> next = machine.next(); next.isPresent(); next = machine.next()) {
      SiteServer server = server(next.get());
      switch (next.get().kind()) {
        case RETIRE -> RetiredServers.retire(server, chosen.primary());
        case BRING_CONTENTS -> bringContents(inputs, server);
        case REWIND -> planner.rewind(server, request.applyConnections());
        case PLAN -> planner.plan(server);
        case GATHER -> new Gathering(chosen, listener).run();
        case CONVERT -> conversion.convert(request, inputs);
        case ANNOUNCE -> hooks.beforeOpen(chosen.decision().finalLsn());
        case OPEN -> conversion.openAndFinish(hooks);
        default -> throw new IllegalStateException(next.get() + " after the decision");
      }
    }
    return chosen.report(inputs, conversion.secondsUntilOpen());
  }

  private PromotionDecision untilDecided(PromotionMachine machine, PromotionInputs inputs)
      throws Exception {
    Optional<PromotionDecision> decision = Optional.empty();
    for (Optional<Action> next = machine.next(); next.isPresent(); next = machine.next()) {
      switch (next.get().kind()) {
        case FENCE -> fence(server(next.get()), inputs);
        case DECIDE -> decision = Optional.of(decide(inputs));
        case RECALL -> decision = Optional.of(recall());
        case RECORD -> server(next.get()).record(decision.orElseThrow());
        default -> throw new IllegalStateException(next.get() + " before the decision");
      }
    }
    hooks.afterFence();
    return decision.orElseThrow();
  }

  private SiteServer server(Action action) {
    return reachable.servers().get(action.server());
  }

  /** If the first fence is known to have failed, the source can still be given back. */
  private void fence(SiteServer server, PromotionInputs inputs) throws SQLException {
    try {
      server.fence(inputs);
    } catch (SQLException e) {
      if (!Database.isUnavailable(e)) {
        Session first = reachable.servers().get(0).session();
        first.execute("ROLLBACK");
        if (!PromotedCheck.isPromoted(first)) {
          drained.source().ifPresent(OldSource::fenceFailed);
        }
      }
      throw e;
    }
  }

  private PromotionDecision decide(PromotionInputs inputs) throws SQLException {
    ReplacedHeadCheck.tellOthers(reachable, reachable.tried());
    FormerStates former = new FormerStates(reachable);
    if (former.areNeeded()) {
      former.restore();
    }
    return reachable.decide(inputs, request.choiceFor(inputs));
  }

  private PromotionDecision recall() throws SQLException {
    List<PromotionDecision> earlier = reachable.stored("decision", PromotionDecision.class);
    if (earlier.size() > 1) {
      throw new ProblemException(
          "parts of this site have been promoted apart from each other",
          "",
          "Name the one that you mean with --replica.");
    }
    return earlier.get(0);
  }

  private void bringContents(PromotionInputs inputs, SiteServer primary)
      throws IOException, SQLException {
    if (inputs.contents() != null) {
      ContentsCopy.bring(
          inputs.contents(),
          inputs.gate(),
          reachable.servers().stream().map(SiteServer::session).toList(),
          primary.session());
    }
  }
}
