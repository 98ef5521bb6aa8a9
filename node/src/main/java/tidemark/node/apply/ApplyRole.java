package tidemark.node.apply;

import java.util.concurrent.atomic.AtomicReference;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.Link;
import tidemark.node.cluster.Message;
import tidemark.node.config.Config;
import tidemark.node.config.Member;
import tidemark.node.queue.Ledgers;
import tidemark.node.replica.Replica;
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
    Shift.Means means =
        new Shift.Means(setup, new Replica(config.replica(), setup.queues()), ledgers, progressed);
    AtomicReference<Shift> shift =
        new AtomicReference<>(new Shift(scope, means, Message.Placement.NONE));
    scope.own(() -> shift.get().close());
    scope.spawn("reached", () -> link.keepSending(progressed, () -> shift.get().reached()));
    while (true) {
      Message.Cleared cleared = link.receive(Message.Cleared.class);
      if (!cleared.placement().equals(shift.get().placement())) {
        shift.get().close();
        shift.set(new Shift(scope, means, cleared.placement()));
      }
      shift.get().clear(cleared);
    }
  }
}
