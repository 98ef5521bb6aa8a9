package tidemark.lab.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.LagReport;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Site;
import tidemark.lab.workload.CoreSchema;
import tidemark.node.status.Status;

/**
 * The replica goes from one server to four shards, to three, and back to one. Readers stay with a
 * site until it sends them away, and carry no LSN to the next.
 */
final class ReshardScenario {
  private static final List<Integer> SHARDS = List.of(4, 3, 1);
  private static final int BUCKETS = 12;
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(20);
  private static final String TAKEN_UP = "took up a changed configuration";
  private static final String GRANTED =
      "SELECT has_table_privilege('pg_monitor', 'accounts', 'SELECT')";

  private final ScenarioRun run;
  private final LocalCluster cluster;
  private final boolean kills;
  private String serving = "replica";

  private ReshardScenario(ScenarioRun run, boolean kills) {
    this.run = run;
    this.kills = kills;
    cluster = run.servers().cluster();
  }

  static Variant variant(String name, boolean kills) {
    return new Variant(
        name,
        Set.of(ScenarioSource.Kind.POSTGRES),
        needs ->
            needs
                .core(needs.scale.pick(CoreSchema.USUAL_TABLES, 14))
                .rate(needs.scale.pick(needs.rate, needs.rate / 5))
                .shape(ClusterShape.parse("3xcoordination+queue+capture+gate+apply"))
                .successiveSites(),
        run -> new ReshardScenario(run, kills).play());
  }

  private void play() {
    run.servers().replica().execute("GRANT SELECT ON accounts TO pg_monitor");
    double began = run.event("replan to %d buckets".formatted(BUCKETS));
    succeed(
        "replan",
        "--yes",
        "--max-pause=10min",
        "--buckets=" + BUCKETS,
        "--channels=" + run.scale().pick(4, 1) * BUCKETS);
    run.recover(began);
    for (int shards : SHARDS) {
      String name = "shards" + shards;
      add(name, run.servers().addSite(name, Site.Layout.of(shards, 1), run.scale()));
      retire();
      serving = name;
      ChildProcess verify = cluster.command("verify");
      boolean isSame = verify.awaitExit(COMMAND_TIMEOUT) == 0;
      run.sheet()
          .promise(
              name + " has the source's rows, and sound indexes",
              isSame,
              isSame ? "" : verify.logTail());
    }
  }

  private void add(String name, Site site) {
    String[] reload = {"reload", "--like=%s=%s".formatted(name, serving)};
    run.recover(run.now());
    double began = run.event("add site " + name);
    if (kills) {
      killOnceLogged(TAKEN_UP, cluster.command(reload), List.of(leaderOf("gate")));
      run.await(
          "the new site to be begun",
          () ->
              !site.copies()
                  .get(0)
                  .database()
                  .value("SELECT to_regclass('tidemark_data.setup')")
                  .isEmpty());
      killAndRestart(cluster.nodes());
    }
    succeed(reload);
    run.sheet().figure(name + " is open after", run.event(name + " is open") - began, "s");
    Database endpoint = SiteSuccession.endpoint(site);
    run.sheet()
        .promise(name + " has the grants of " + serving, endpoint.value(GRANTED).equals("t"), "");
    Lsn end = run.source().end();
    run.await(
        name + " to catch up",
        () -> endpoint.consistentLsn().filter(lsn -> lsn.covers(end)).isPresent());
    recordLag("while %s is added".formatted(name), began);
  }

  private void retire() {
    Site old = run.servers().site();
    String[] retire = {"retire", serving, "--yes"};
    double began = run.event("retire site " + serving);
    if (kills) {
      killOnceLogged(TAKEN_UP, cluster.command(retire), List.of(leaderOf("capture")));
    }
    succeed(retire);
    run.sheet()
        .promise(
            serving + " refuses readers",
            SiteSuccession.endpoint(old).consistentLsn().isEmpty(),
            "");
    // Its head stays, to say that the site is retired.
    old.servers().stream().skip(1).forEach(server -> server.postgres().stop());
    recordLag("while %s is retired".formatted(serving), began);
  }

  private void recordLag(String when, double began) {
    run.recover(began);
    double worst =
        run.lagBetween(Math.floor(began), run.now() + 1).stream()
                .mapToDouble(LagReport.Second::maxMs)
                .max()
                .orElse(0)
            / 1000;
    if (kills) {
      run.sheet().figure("the readers' worst lag " + when, worst, "s");
    } else {
      run.sheet().seconds("the readers' worst lag " + when, worst, 3);
    }
  }

  /** A command that fails is run again, as its message says. */
  private void succeed(String... arguments) {
    run.await(
        "\"tidemark %s\" to succeed".formatted(arguments[0]),
        () -> {
          ChildProcess command = cluster.command(arguments);
          if (command.awaitExit(COMMAND_TIMEOUT) == 0) {
            return true;
          }
          run.event(
              "the command has failed: "
                  + command.log().lines().dropWhile(line -> !line.startsWith("ERROR")).toList());
          return false;
        });
  }

  private void killOnceLogged(String words, ChildProcess command, List<ChildProcess> nodes) {
    long before = logged(words);
    run.await(
        "a node to log \"%s\"".formatted(words),
        () -> logged(words) > before || !command.isAlive());
    command.kill();
    run.event("kill the command");
    killAndRestart(nodes);
  }

  private void killAndRestart(List<ChildProcess> nodes) {
    nodes.forEach(node -> FaultTarget.of(node).kill().run());
    run.event("kill " + nodes.stream().map(ChildProcess::name).toList());
    nodes.forEach(ChildProcess::restart);
  }

  private ChildProcess leaderOf(String role) {
    Predicate<Status.Node> leads = node -> node.leads().contains(role);
    Status status =
        run.awaitStatus("a leader of " + role, found -> found.nodes().stream().anyMatch(leads));
    return cluster.node(status.nodes().stream().filter(leads).findFirst().orElseThrow().name());
  }

  private long logged(String words) {
    return cluster.nodes().stream()
        .flatMap(node -> node.log().lines())
        .filter(line -> line.contains(words))
        .count();
  }
}
