package tidemark.lab.scenario;

import java.util.ArrayList;
import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.NodeConfig;

/** Faults of several machines at once. */
final class Blackout {
  private static final double LAG_GOAL_SECONDS = 0.5;

  private Blackout() {}

  static void play(ScenarioRun run) {
    List<Machine> servers = new NodeMachines(run, NodeConfig.Role.COORDINATION).machines();
    FaultEpisode.measure(
        run,
        "coordination-pause",
        LAG_GOAL_SECONDS,
        () -> servers.forEach(each -> pause(run, List.of(each))));
    FaultEpisode.measure(
        run, "coordination-quorum", LAG_GOAL_SECONDS, () -> pause(run, servers.subList(0, 2)));
    loseGateAndHead(run);
    loseEverything(run);
  }

  /**
   * Called for each server in turn, which is sure to hit ZooKeeper's leader and every client's
   * server.
   */
  private static void pause(ScenarioRun run, List<Machine> servers) {
    double since = run.event("pause " + servers.stream().map(Machine::name).toList());
    servers.forEach(Fault.PAUSE::inject);
    run.hold(since, run.scale().outage().multipliedBy(servers.size()));
    servers.forEach(Fault.PAUSE::undo);
    run.awaitLsn(run.source().end());
  }

  private static void loseGateAndHead(ScenarioRun run) {
    List<RoleMachines> roles =
        List.of(new NodeMachines(run, NodeConfig.Role.GATE), new SiteHeads(run));
    List<Machine> lost = new ArrayList<>();
    for (RoleMachines machines : roles) {
      run.await(
          "one to be at work",
          () ->
              lost.addAll(
                  machines.machines().stream().filter(machines::isAtWork).limit(1).toList()));
    }
    // With a copy away too, the next head must wait for the old one's lease.
    lost.add(new CopyMachines(run, 0).machines().get(0));
    FaultEpisode.measure(
        run,
        "gate-and-head",
        5,
        () -> {
          run.event("pause " + lost.stream().map(Machine::name).toList());
          lost.forEach(Fault.PAUSE::inject);
          run.awaitLsn(run.source().end());
          run.awaitLsn(run.source().end());
          run.sheet().kept("gate-and-head: the consistent LSN goes on without them", "");
          lost.forEach(Fault.PAUSE::undo);
        });
  }

  private static void loseEverything(ScenarioRun run) {
    List<Machine> all = new ArrayList<>();
    run.servers().cluster().nodes().forEach(node -> all.add(Machine.of(run, node)));
    run.servers().site().servers().forEach(server -> all.add(Machine.of(server)));
    run.event("kill every node, head and copy");
    all.forEach(Fault.PAUSE::inject);
    all.forEach(Fault.KILL::inject);
    Lsn seen = run.consistent();
    double back = run.event("everything returns");
    all.forEach(Fault.KILL::undo);
    run.sheet().figure("all-at-once: lag is under 1 s again after", run.recover(back), "s");
    run.sheet().promise("all-at-once: the site goes on", !seen.covers(run.consistent()), "");
  }
}
