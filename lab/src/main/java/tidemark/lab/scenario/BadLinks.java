package tidemark.lab.scenario;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.status.Status;

/** A machine stays alive, but its link to its databases is cut or narrow, and is not mended. */
final class BadLinks {
  private static final double LAG_GOAL_SECONDS = 15;

  private BadLinks() {}

  /** A node that was slow gets no work for minutes, so those come last. */
  static Map<String, Consumer<ScenarioRun>> scripts() {
    Map<String, Consumer<ScenarioRun>> scripts = new LinkedHashMap<>();
    for (NodeConfig.Role role :
        List.of(NodeConfig.Role.CAPTURE, NodeConfig.Role.GATE, NodeConfig.Role.APPLY)) {
      // The heads use the gate's addresses of the copies.
      CuttableProxy.Cut cut =
          role == NodeConfig.Role.GATE ? CuttableProxy.Cut.NODES : CuttableProxy.Cut.EVERYONE;
      scripts.put(role + "-half-cut", run -> spoil(run, role + "-half-cut", role, cut));
    }
    scripts.put("head-slow-link", BadLinks::slowHead);
    scripts.put(
        "capture-slow-link",
        run -> spoil(run, "capture-slow-link", NodeConfig.Role.CAPTURE, CuttableProxy.Cut.NARROW));
    return scripts;
  }

  static ScenarioRequirements prepare(ScenarioRequirements needs) {
    ClusterShape small = ClusterShape.parse("coordination+queue,2xcapture,2xgate,2xapply");
    return needs
        .shape(needs.scale.pick(ClusterShape.STANDBY, small))
        .site(new Site.Layout(needs.scale.pick(3, 1), 1, 2, true))
        .databaseProxies();
  }

  private static void spoil(
      ScenarioRun run, String name, NodeConfig.Role role, CuttableProxy.Cut cut) {
    RoleMachines nodes = new NodeMachines(run, role);
    Machine node = oneAtWork(run, nodes);
    spoil(
        run,
        name,
        node,
        cut,
        status ->
            status.nodes().stream()
                .anyMatch(
                    it ->
                        it.name().equals(node.name())
                            && String.valueOf(it.problem()).contains("leaves work")));
  }

  private static void slowHead(ScenarioRun run) {
    SiteHeads heads = new SiteHeads(run);
    Machine head = oneAtWork(run, heads);
    spoil(
        run,
        "head-slow-link",
        head,
        CuttableProxy.Cut.NARROW,
        status ->
            heads.isReplaced(head) && status.warnings().toString().contains("cannot take over"));
  }

  private static void spoil(
      ScenarioRun run,
      String name,
      Machine machine,
      CuttableProxy.Cut cut,
      Predicate<Status> namesIt) {
    FaultEpisode.measure(
        run,
        name,
        LAG_GOAL_SECONDS,
        () -> {
          double struck = run.event(name + " of " + machine.name());
          machine.proxies().set(cut);
          run.awaitStatus("the status to name " + machine.name(), namesIt);
          run.sheet().kept(name + ": the status names " + machine.name(), "");
          run.recover(struck);
          run.sheet().kept(name + ": the consistent LSN goes on without it", "");
        });
    run.event("the link of " + machine.name() + " is mended");
    machine.proxies().set(CuttableProxy.Cut.NONE);
  }

  private static Machine oneAtWork(ScenarioRun run, RoleMachines all) {
    all.machines().forEach(all::awaitReady);
    List<Machine> found = new ArrayList<>();
    run.await(
        "one to be at work",
        () -> found.addAll(all.machines().stream().filter(all::isAtWork).limit(1).toList()));
    return found.get(0);
  }
}
