package tidemark.node.role.apply;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.GateLinks;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.LedgerClient;

/**
 * Applies whichever channels the gate assigns to this node. The assignments outlive the link to the
 * gate, since the next gate usually assigns the same channels.
 */
public final class ApplyRole {
  /** Without a gate for this long, the channels have probably gone to another node. */
  private static final Duration ORPHANED = Duration.ofSeconds(5);

  private final Config config;
  private final NodeConfig self;
  private final ZooKeeperSession zooKeeper;
  private final LedgerClient ledgers;
  private final List<ApplyAssignment> shifts = new CopyOnWriteArrayList<>();
  private volatile long clearedNanos = System.nanoTime();

  public ApplyRole(
      Config config, NodeConfig self, ZooKeeperSession zooKeeper, LedgerClient ledgers) {
    this.config = config;
    this.self = self;
    this.zooKeeper = zooKeeper;
    this.ledgers = ledgers;
  }

  public void run() throws InterruptedException {
    new Retry("apply").run(this::follow);
  }

  private void follow(Scope role) throws Exception {
    zooKeeper.awaitConnection();
    Setup setup = Setup.await(zooKeeper).inForceFor(role, zooKeeper);
    ApplyAssignment.Means means = new ApplyAssignment.Means(config, setup, ledgers, new Signal());
    // Connect before asking for channels: until then they are better off on their current node.
    ledgers.connect();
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

  private void obey(Scope role, Scope scope, NodeLink link, ApplyAssignment.Means means)
      throws IOException {
    scope.spawn("reaches", () -> link.keepSending(means.progressed(), this::reaches));
    while (true) {
      if (link.receive(Message.class) instanceof Message.Clearances clearances) {
        clearedNanos = System.nanoTime();
        take(role, means, clearances.shifts());
      }
    }
  }

  private Message reaches() {
    return new Message.Reaches(
        shifts.stream().flatMap(assignment -> assignment.reached().stream()).toList());
  }

  private synchronized void take(
      Scope role, ApplyAssignment.Means means, List<Message.Cleared> all) {
    if (role.hasEnded()) {
      return;
    }
    for (ApplyAssignment old : List.copyOf(shifts)) {
      if (all.stream().map(Message.Cleared::placement).noneMatch(old::works)) {
        shifts.remove(old);
        // Ending an assignment can be slow if its copy is slow to respond.
        role.spawn("ending a shift", old::close);
      }
    }
    for (Message.Cleared cleared : all) {
      shifts.stream()
          .filter(assignment -> assignment.works(cleared.placement()))
          .findAny()
          .ifPresentOrElse(
              assignment -> assignment.clear(cleared),
              () -> shifts.add(new ApplyAssignment(role, means, cleared)));
    }
  }

  private synchronized void endShifts() {
    shifts.forEach(ApplyAssignment::close);
    shifts.clear();
  }
}
