package tidemark.lab.scenario;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import tidemark.node.config.Member;
import tidemark.node.monitor.Status;

/** Tidemark's nodes of one role. */
record Nodes(Run run, Member.Role role) implements Crew {
  private static final int CONNECT_MILLIS = 500;

  @Override
  public List<Machine> machines() {
    return run.stage().cluster().nodesWith(role.toString()).stream()
        .map(node -> Machine.of(run, node))
        .toList();
  }

  @Override
  public boolean isAtWork(Machine machine) {
    String name = machine.name();
    Member member = run.stage().member(name);
    return switch (role) {
      case COORDINATION, QUEUE -> listens(member.queuePort());
      case CAPTURE -> statusSays(status -> name.equals(status.capture()));
      case GATE -> listens(member.port());
      case APPLY -> statusSays(status -> workers(status).contains(name));
    };
  }

  @Override
  public boolean isReplaced(Machine machine) {
    return Crew.super.isReplaced(machine)
        && (role != Member.Role.APPLY
            || statusSays(status -> !workers(status).contains(machine.name())));
  }

  /** A spare capture or gate shows nothing of itself, and is put to the test when it is needed. */
  @Override
  public void awaitReady(Machine machine) {
    if (role == Member.Role.QUEUE || role == Member.Role.APPLY) {
      run.await(machine.name() + " to have work again", () -> isAtWork(machine));
    } else {
      run.await(machine.name() + " to start", () -> run.hasStarted(machine.name()));
    }
  }

  private boolean statusSays(Predicate<Status> claim) {
    return run.stage().status().filter(claim).isPresent();
  }

  private static List<String> workers(Status status) {
    return status.channels().stream().map(Status.Channel::node).filter(Objects::nonNull).toList();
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
