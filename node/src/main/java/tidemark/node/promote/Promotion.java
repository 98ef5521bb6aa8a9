package tidemark.node.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.config.Config;
import tidemark.node.config.DatabaseUri;
import tidemark.node.postgres.Database;
import tidemark.node.promote.convert.Phase;
import tidemark.node.promote.convert.ShardLogins;
import tidemark.node.replica.head.ForeignServer;
import tidemark.node.task.Scope;
import tidemark.node.task.Task;

/** One attempt at promoting a site. It goes on from wherever an earlier one stopped. */
public final class Promotion {
  private final Scope scope;
  private final Narrator narrator;
  private final Survivors survivors;

  /** {@code servers} are the site's heads and copies. Not all have to answer. */
  public Promotion(Scope scope, List<DatabaseUri> servers, Narrator narrator) throws Exception {
    this.scope = scope;
    this.narrator = narrator;
    survivors = new Survivors(scope, servers, narrator);
  }

  /** A lone server, or a head and the copies that it reads. */
  public static List<DatabaseUri> serversBehind(DatabaseUri front) {
    Database database = Database.replica(front);
    try (Scope scope = new Scope()) {
      List<DatabaseUri> servers = new ArrayList<>(List.of(front));
      servers.addAll(ForeignServer.copiesRead(database.open(scope, "check")));
      return servers;
    } catch (SQLException e) {
      throw new ProblemException(List.of(database.cannotUse(e)));
    }
  }

  /** What an earlier attempt went by, if one has got as far as the fence. */
  public Optional<Basis> begun() throws SQLException {
    return storedAnywhere("basis", Basis.class).stream().findFirst();
  }

  /** What the operator should know before agreeing. Fails if the site cannot be promoted. */
  public List<String> outlook(boolean withQueues) throws SQLException {
    Survivors.Best best = survivors.best();
    List<String> lines = new ArrayList<>();
    lines.add(
        "To be promoted: %s, now at %s."
            .formatted(best.head().orElse(best.shards().get(0)).uri(), best.reach().lsn()));
    survivors.absent().forEach(problem -> lines.add("Left as it is: " + problem.message() + "."));
    OwnerCheck.warning(best.shards().get(0).session()).ifPresent(lines::add);
    if (best.shards().size() > 1) {
      lines.add(
          "The head will reach ordinary users' tables as new roles, with passwords. Each shard's pg_hba.conf has to admit +%s from the head."
              .formatted(ShardLogins.GROUP));
    }
    if (!withQueues) {
      survivors.check(best, Lsn.ZERO);
      lines.addAll(best.doubts());
    }
    return lines;
  }

  public Drain drain(Config config) {
    return new Drain(config, survivors, narrator);
  }

  public Report run(Basis basis) throws Exception {
    long started = System.nanoTime();
    if (begun().isEmpty()) {
      survivors.check(survivors.best(), basis.gate());
    }
    for (Server server : survivors.servers()) {
      server.fence(basis);
    }
    Chosen chosen = Chosen.among(survivors, decide(basis));
    for (Server server : chosen.retired()) {
      if (server.isHead()) {
        HeadSteps.retire(server);
      }
    }
    for (Server server : chosen.all()) {
      server.session().impatient(Duration.ZERO);
    }
    new Planning(chosen, basis).run();
    Map<Server, StepRunner> runners = new LinkedHashMap<>();
    for (Server server : chosen.all()) {
      runners.put(server, new StepRunner(server));
    }
    run(Phase.CONVERT, chosen, runners);
    run(Phase.OPEN, chosen, runners);
    double conversion = (System.nanoTime() - started) / 1e9;
    narrator.say("%s takes writes, from LSN %s on".formatted(chosen.front().uri(), lsn(chosen)));
    // The conversion comes again for what had to wait for an index, such as its comment.
    for (Phase phase :
        List.of(
            Phase.UNIQUE_INDEXES,
            Phase.OTHER_INDEXES,
            Phase.CONVERT,
            Phase.VALIDATION,
            Phase.FOREIGN_KEYS,
            Phase.REFRESH,
            Phase.TIDY)) {
      run(phase, chosen, runners);
    }
    return chosen.report(basis, conversion);
  }

  private static Lsn lsn(Chosen chosen) {
    return chosen.decision().finalLsn();
  }

  private Decision decide(Basis basis) throws SQLException {
    List<Decision> earlier = storedAnywhere("decision", Decision.class);
    if (earlier.size() > 1) {
      throw new ProblemException(
          "parts of this site have been promoted apart from each other",
          "",
          "Name the one that you mean with --replica.");
    }
    Decision decision = earlier.isEmpty() ? survivors.decide(basis) : earlier.get(0);
    for (Server server : survivors.servers()) {
      if (server.stored("decision", Decision.class).isEmpty()) {
        server.record(decision);
      }
    }
    return decision;
  }

  /** On the copies side by side, and then on the head. */
  private void run(Phase phase, Chosen chosen, Map<Server, StepRunner> runners) throws Exception {
    boolean announced = false;
    for (List<Server> servers : List.of(chosen.copies(), chosen.head().stream().toList())) {
      List<Task> tasks = new ArrayList<>();
      for (Server server : servers) {
        StepRunner runner = runners.get(server);
        boolean untried = runner.hasUntried(phase);
        if (untried && !announced) {
          announced = true;
          narrator.say(phase.activity());
        }
        tasks.add(
            () -> {
              if (untried && phase == Phase.CONVERT) {
                server.outlastReaders();
              }
              runner.run(phase, untried && phase.isUrgent());
            });
      }
      if (!tasks.isEmpty()) {
        scope.runAll("promote", tasks.size(), tasks);
      }
    }
  }

  private <T> List<T> storedAnywhere(String column, Class<T> type) throws SQLException {
    List<T> found = new ArrayList<>();
    for (Server server : survivors.servers()) {
      server.stored(column, type).filter(value -> !found.contains(value)).ifPresent(found::add);
    }
    return found;
  }
}
