package tidemark.node.role.apply;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import tidemark.core.controller.AssignmentLimit;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Layout;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.StoredAdmissions;
import tidemark.node.io.cluster.GateLinks;
import tidemark.node.io.cluster.LiveConfig;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.BookieProbe;
import tidemark.node.io.queue.LedgerClient;
import tidemark.node.role.apply.tables.BatchRehearsal;
import tidemark.node.role.apply.write.ApplyResources;

/**
 * Applies whichever channels the gate assigns to this node. The assignments outlive the link to the
 * gate, since the next gate usually assigns the same channels.
 */
public final class ApplyRole {
  /** Without a gate for this long, the channels have probably gone to another node. */
  private static final Duration ORPHANED = Duration.ofSeconds(5);

  private final LiveConfig config;
  private final NodeConfig self;
  private final ZooKeeperSession zooKeeper;
  private final LedgerClient ledgers;
  private final List<ApplyAssignment> assignments = new CopyOnWriteArrayList<>();
  private volatile long lastLimitNanos = System.nanoTime();
  private volatile boolean hasHadGate;

  public ApplyRole(
      LiveConfig config, NodeConfig self, ZooKeeperSession zooKeeper, LedgerClient ledgers) {
    this.config = config;
    this.self = self;
    this.zooKeeper = zooKeeper;
    this.ledgers = ledgers;
  }

  public void run() throws InterruptedException {
    new Retry("apply").run(this::follow);
  }

  /** Whether a gate has sent apply limits lately, as one does ten times a second. */
  public boolean hasGate() {
    return System.nanoTime() - lastLimitNanos < 5 * NodeLink.REPEAT_NANOS;
  }

  private void follow(Scope role) throws Exception {
    zooKeeper.awaitConnection();
    Setup setup = Setup.await(zooKeeper).inForceFor(role, zooKeeper);
    ApplyResources resources =
        new ApplyResources(
            config, setup, StoredAdmissions.watch(role, zooKeeper), ledgers, new Signal());
    // Connect before asking for channels: until then they are better off on their current node.
    ledgers.connect();
    config.keepRunning(role, Config::copies, (scope, now) -> rehearse(scope, now, setup));
    long queues = resources.setup().queues();
    new GateLinks(
            new Message.ApplyHello(self.name(), queues),
            (scope, link, welcome) -> {
              if (welcome.queues() == queues) {
                followApplyLimits(role, scope, link, resources, welcome.term());
              }
              role.fail(new IOException("the queues have been recreated"));
            })
        .keep(role, config, "apply");
    try {
      for (; ; Thread.sleep(ORPHANED.toMillis() / 10)) {
        if (System.nanoTime() - lastLimitNanos > ORPHANED.toNanos()) {
          take(role, resources, List.of(), 0);
        }
      }
    } finally {
      endAssignments();
    }
  }

  private void followApplyLimits(
      Scope role, Scope scope, NodeLink link, ApplyResources resources, int gateTerm)
      throws Exception {
    if (System.nanoTime() - lastLimitNanos > ORPHANED.toNanos() && hasHadGate) {
      getReady(scope, link);
    }
    hasHadGate = true;
    scope.spawn(
        "reporting progress", () -> link.keepSending(resources.progressed(), this::progressReport));
    while (true) {
      if (link.receive(Message.class) instanceof Message.ApplyLimits applyLimits) {
        lastLimitNanos = System.nanoTime();
        take(role, resources, applyLimits.assignments(), gateTerm);
      }
    }
  }

  /** One site of real tables is enough, since all have the same code. */
  private void rehearse(Scope scope, Config now, Setup setup) {
    now.copies().stream()
        .filter(
            copy ->
                copy.layout() == Layout.TABLES && self.site().map(copy.site()::equals).orElse(true))
        .findFirst()
        .map(copy -> new BatchRehearsal(now, copy, setup, ledgers))
        .ifPresent(
            rehearsal ->
                scope.spawn(
                    "rehearsing batches",
                    () -> rehearsal.run(() -> hasGate() && assignments.isEmpty())));
  }

  /** A node that was away asks for channels only once it can read their queues. */
  private void getReady(Scope conversation, NodeLink link) throws Exception {
    CountDownLatch ready = new CountDownLatch(1);
    conversation.spawn(
        "checking the queue nodes",
        () -> {
          BookieProbe.closeSilentConnections(ledgers);
          ready.countDown();
        });
    while (!ready.await(NodeLink.REPEAT_NANOS, TimeUnit.NANOSECONDS)) {
      link.send(new Message.Wait());
    }
  }

  private Message progressReport() {
    return new Message.ApplyProgress(
        assignments.stream().flatMap(assignment -> assignment.progressReport().stream()).toList());
  }

  private synchronized void take(
      Scope role, ApplyResources resources, List<AssignmentLimit> all, int gateTerm) {
    if (role.hasEnded()) {
      return;
    }
    for (ApplyAssignment old : List.copyOf(assignments)) {
      if (all.stream().map(AssignmentLimit::assignment).noneMatch(old::works)) {
        assignments.remove(old);
        // Ending an assignment can be slow if its copy is slow to respond.
        role.spawn("ending an assignment", old::close);
      }
    }
    for (AssignmentLimit limit : all) {
      assignments.stream()
          .filter(assignment -> assignment.works(limit.assignment()))
          .findAny()
          .ifPresentOrElse(
              assignment -> assignment.setApplyLimit(limit, gateTerm),
              () -> assignments.add(new ApplyAssignment(role, resources, limit, gateTerm)));
    }
  }

  private synchronized void endAssignments() {
    assignments.forEach(ApplyAssignment::close);
    assignments.clear();
  }
}
