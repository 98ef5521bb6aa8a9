package tidemark.node.apply;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.Link;
import tidemark.node.cluster.Message;
import tidemark.node.config.Config;
import tidemark.node.config.Member;
import tidemark.node.queue.Ledgers;
import tidemark.node.setup.Setup;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;
import tidemark.node.task.Signal;

/** Keeps a link to the gate, and works whichever channels that places here. */
public final class ApplyRole {
  private final Config config;
  private final Member self;
  private final Coordinator coordinator;
  private final Ledgers ledgers;

  public ApplyRole(Config config, Member self, Coordinator coordinator, Ledgers ledgers) {
    this.config = config;
    this.self = self;
    this.coordinator = coordinator;
    this.ledgers = ledgers;
  }

  public void run() throws InterruptedException {
    new Retry("apply").run(this::follow);
  }

  private void follow(Scope scope) throws Exception {
    coordinator.awaitConnection();
    Setup setup = Setup.await(coordinator);
    Link link =
        Link.toGate(scope, coordinator, new Message.ApplyHello(self.name(), setup.queues()));
    Signal progressed = new Signal();
    Shift.Means means = new Shift.Means(config, setup, ledgers, progressed);
    Map<Message.Placement, Shift> shifts = new ConcurrentHashMap<>();
    scope.spawn(
        "reaches",
        () ->
            link.keepSending(
                progressed,
                () ->
                    new Message.Reaches(
                        shifts.values().stream()
                            .flatMap(shift -> shift.reached().stream())
                            .toList())));
    try {
      while (true) {
        List<Message.Cleared> all = link.receive(Message.Clearances.class).shifts();
        List<Message.Placement> placements = all.stream().map(Message.Cleared::placement).toList();
        for (Message.Placement old : List.copyOf(shifts.keySet())) {
          if (!placements.contains(old)) {
            scope.spawn(
                "ending a shift", shifts.remove(old)::close); // Its copy may be slow to let go.
          }
        }
        for (Message.Cleared cleared : all) {
          shifts
              .computeIfAbsent(cleared.placement(), placed -> new Shift(scope, means, placed))
              .clear(cleared);
        }
      }
    } finally {
      shifts.values().forEach(Shift::close);
    }
  }
}
