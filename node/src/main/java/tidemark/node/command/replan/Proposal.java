package tidemark.node.command.replan;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.replan.ReplanRules;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.routing.RoutingPlanner;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.ReplannedCopy;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.status.ReplanClient;

/**
 * A plan that could replace the one in force. Making it changes nothing.
 *
 * @param tables with their {@link RecentWrites}
 */
public record Proposal(Config config, Setup setup, RoutingPlan next, List<Table> tables) {
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(60);
  private static final long POLL_MILLIS = 100;

  /** Fails if the change cannot be made. A number that is not given stays, as far as it can. */
  public static Proposal of(
      Config config,
      Optional<Integer> channels,
      Optional<Integer> buckets,
      Map<String, List<Integer>> overrides)
      throws InterruptedException {
    Setup setup;
    Catalog catalog;
    try (Scope scope = new Scope()) {
      Installation first = Installation.open(scope, config.replica(), "plan");
      PromotedCheck.refuse(first.session(), config.replica(), false);
      setup =
          Setup.on(first)
              .orElseThrow(
                  () ->
                      new ProblemException(
                          "the replica has no plan to change yet",
                          config.replica() + " has not been filled.",
                          "Try again when \"tidemark status\" shows it current."));
      catalog = new CatalogVersions(first.session()).at(Lsn.MAX).source();
    } catch (SQLException e) {
      throw new ProblemException(List.of(Database.replica(config.replica()).cannotUse(e)));
    }
    int newBuckets = buckets.orElse(setup.plan().shards());
    int newChannels =
        channels.orElse(
            setup.channels() + Math.floorMod(-setup.channels(), Math.max(1, buckets.orElse(1))));
    RoutingPlanner planner = new RoutingPlanner(newChannels, newBuckets, overrides);
    List<Problem> mistakes = ReplanRules.ofSize(newChannels, newBuckets, config.shardsBySite());
    mistakes = mistakes.isEmpty() ? planner.problems(catalog.tables()) : mistakes;
    if (!mistakes.isEmpty()) {
      throw new ConfigException(mistakes);
    }
    List<Table> tables = RecentWrites.of(config, catalog.tables());
    RoutingPlan next = planner.replan(tables, setup.plan(), config.shardsBySite().values());
    List<Problem> problems =
        ReplanRules.ofChange(setup.plan(), next, catalog, config.shardsBySite());
    if (!problems.isEmpty()) {
      throw new ProblemException(problems);
    }
    return new Proposal(config, setup, next, tables);
  }

  public RoutingPlan old() {
    return setup.plan();
  }

  public boolean changesAnything() {
    return !next.equals(old());
  }

  /** Returns the LSN above which the plan applies, once every copy has taken it up. */
  public Lsn carryOut(Duration maxPause) throws InterruptedException {
    Message.ReplanAnswer answer =
        new ReplanClient(
                config,
                new Message.ReplanRequest(setup.queues(), Json.write(next), maxPause.toMillis()))
            .await();
    List<Copy> awaited = new ArrayList<>(config.copies());
    for (long began = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      awaited.removeIf(copy -> follows(copy, answer.queues()));
      if (awaited.isEmpty()) {
        return answer.start();
      } else if (System.nanoTime() - began > JOIN_TIMEOUT.toNanos()) {
        throw new ProblemException(
            "the new plan is in force from %s, but %s have yet to take it up"
                .formatted(answer.start(), awaited.stream().map(Copy::name).toList()),
            "A copy does that by itself when the gate reaches it.",
            "See \"tidemark status\".");
      }
    }
  }

  private static boolean follows(Copy copy, long queues) {
    try (Scope scope = new Scope()) {
      Installation installation = Installation.open(scope, copy.uri(), "plan");
      installation.session().withNetworkTimeout(JOIN_TIMEOUT);
      return new ReplannedCopy(copy, installation).standingIn(queues).isPresent();
    } catch (SQLException e) {
      return false;
    }
  }
}
