package tidemark.node.apply;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.GateLinks;
import tidemark.node.cluster.Link;
import tidemark.node.cluster.Message;
import tidemark.node.config.Config;
import tidemark.node.config.Member;
import tidemark.node.queue.Ledgers;
import tidemark.node.setup.Setup;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;
import tidemark.node.task.Signal;

/**
 * Works whichever channels the gate places here. The shifts outlive a link, since the next gate
 * mostly places the same ones.
 */
public final class ApplyRole {
  /** Without a gate for this long, the channels have probably gone to another node. */
  private static final Duration ORPHANED = Duration.ofSeconds(5);

  private final Config config;
  private final Member self;
  private final Coordinator coordinator;
  private final Ledgers ledgers;
  private final List<Shift> shifts = new CopyOnWriteArrayList<>();
  private volatile long clearedNanos = System.nanoTime();

  public ApplyRole(Config config, Member self, Coordinator coordinator, Ledgers ledgers) {
    this.config = config;
    this.self = self;
    this.coordinator = coordinator;
    this.ledgers = ledgers;
  }

  public void run() throws InterruptedException {
    new Retry("apply").run(this::follow);
  }

  private void follow(Scope role) throws Exception {
    coordinator.awaitConnection();
    Setup setup = Setup.await(coordinator).inForceFor(role, coordinator);
    Shift.Means means = new Shift.Means(config, setup, ledgers, new Signal());
    ledgers.connect(); // Until then the channels are better off where they are.
    long queues = means.setup().queues();
    new GateLinks(
            new Message.ApplyHello(self.name(), queues),
            (scope, link, welcome) -> {
              if (welcome.queues() == queues) {
                obey(role, scope, link, means);
              }
              role.fail(new IOException("the queues have been made anew"));
            })
        .keep(role, config, "apply");
    try {
      for (; ; Thread.sleep(ORPHANED.toMillis() / 10)) {
        if (System.nanoTime() - clearedNanos > ORPHANED.toNanos()) {
          take(role, means, List.of());
        }
      }
    } finally {
      endShifts();
    }
  }

  private void obey(Scope role, Scope scope, Link link, Shift.Means means) throws IOException {
    scope.spawn("reaches", () -> link.keepSending(means.progressed(), this::reaches));
    while (true) {
      if (link.receive(Message.class) instanceof Message.Clearances clearances) {
        clearedNanos = System.nanoTime();
        take(role, means, clearances.shifts());
      }
    }
  }

  private Message reaches() {
    return new Message.Reaches(shifts.stream().flatMap(shift -> shift.reached().stream()).toList());
  }

  private synchronized void take(Scope role, Shift.Means means, List<Message.Cleared> all) {
    if (role.hasEnded()) {
      return;
    }
    for (Shift old : List.copyOf(shifts)) {
      if (all.stream().map(Message.Cleared::placement).noneMatch(old::works)) {
        shifts.remove(old);
        role.spawn("ending a shift", old::close); // Its copy may be slow to let go.
      }
    }
    for (Message.Cleared cleared : all) {
      shifts.stream()
          .filter(shift -> shift.works(cleared.placement()))
          .findAny()
          .ifPresentOrElse(
              shift -> shift.clear(cleared), () -> shifts.add(new Shift(role, means, cleared)));
    }
  }

  private synchronized void endShifts() {
    shifts.forEach(Shift::close);
    shifts.clear();
  }
}
