package tidemark.lab.scenario;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;

/** Tidemark's nodes of one role. */
record NodeMachines(ScenarioRun run, NodeConfig.Role role) implements RoleMachines {
  private static final int CONNECT_MILLIS = 500;
  private static final Pattern PLACED =
      Pattern.compile("channels of (\\S+) are applied by \\[(.*)]");

  @Override
  public List<Machine> machines() {
    return run.servers().cluster().nodesWith(role.toString()).stream()
        .map(node -> Machine.of(run, node))
        .toList();
  }

  @Override
  public boolean isAtWork(Machine machine) {
    String name = machine.name();
    NodeConfig member = run.servers().member(name);
    return switch (role) {
      case COORDINATION, QUEUE -> listens(member.queuePort());
      case CAPTURE -> statusSays(status -> name.equals(status.capture()));
      case GATE -> tellsTheStatus(member);
      case APPLY -> statusSays(status -> workers(status).contains(name));
    };
  }

  @Override
  public boolean isReplaced(Machine machine) {
    return RoleMachines.super.isReplaced(machine)
        && !(role == NodeConfig.Role.APPLY && isPlaced(machine));
  }

  /**
   * A spare capture or gate node has no visible state, so it is tested only when it has to take
   * over.
   */
  @Override
  public void awaitReady(Machine machine) {
    run.await(
        machine.name() + " to be ready",
        () ->
            switch (role) {
              case COORDINATION, QUEUE -> isAtWork(machine);
              case CAPTURE, GATE -> run.hasStarted(machine.name());
              case APPLY -> run.hasStarted(machine.name()) && isPlaced(machine);
            });
  }

  /**
   * Whether it has channels of any copy. The status names only the nodes of those that are read.
   */
  private boolean isPlaced(Machine machine) {
    Map<String, List<String>> latest = new HashMap<>();
    run.servers().cluster().nodesWith("gate").stream()
        .flatMap(gate -> gate.log().lines())
        .sorted(Comparator.comparing(line -> line.split(" INFO", 2)[0]))
        .flatMap(line -> PLACED.matcher(line).results())
        .forEach(placed -> latest.put(placed.group(1), List.of(placed.group(2).split(", "))));
    return latest.values().stream().anyMatch(nodes -> nodes.contains(machine.name()));
  }

  private boolean statusSays(Predicate<Status> claim) {
    return run.servers().status().filter(claim).isPresent();
  }

  /** The nodes that apply some channel. */
  static List<String> workers(Status status) {
    return status.channels().stream()
        .map(Status.Channel::node)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private boolean tellsTheStatus(NodeConfig gate) {
    try {
      StatusClient.ask(run.servers().cluster().config(), gate);
      return true;
    } catch (IOException spareOrGone) {
      return false;
    }
  }

  private static boolean listens(int port) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), CONNECT_MILLIS);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }
}
