package tidemark.core.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidemark.core.controller.Action;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.controller.Controller;
import tidemark.core.controller.CopyAction;
import tidemark.core.controller.Event;
import tidemark.core.controller.HeadAction;
import tidemark.core.controller.MaintainSpareHead;
import tidemark.core.controller.ProbeCopy;
import tidemark.core.controller.RebuildAction;
import tidemark.core.controller.Retention;
import tidemark.core.election.LeaderLease;
import tidemark.core.election.Term;
import tidemark.core.log.Lsn;
import tidemark.core.routing.CapturePartition;

/**
 * One term of the gate's leader. It decides nothing: it carries out the actions of the production
 * {@link Controller} on the simulated servers, and tells it what happens.
 */
final class GateNode extends Node {
  static final int RETRY_MILLIS = 50;
  private static final int WELCOME_MILLIS = 100;

  final Controller controller;
  private final LeaderLease lease;
  private final ControllerSabotage sabotage;
  private final Deque<Event> inbox = new ArrayDeque<>();
  private final Map<String, CopySession> copies = new HashMap<>();
  private final Map<String, CopyRebuild> rebuilds = new HashMap<>();
  private final Map<String, HeadSession> heads = new HashMap<>();
  private final Map<String, List<SpareHeadSession>> spareHeads = new HashMap<>();
  private final List<GateLink.End> applyLinks = new ArrayList<>();
  private final List<GateLink.End> captureLinks = new ArrayList<>();
  private boolean handling;

  private GateNode(ElectedNode.Leadership leadership) {
    super(leadership);
    lease = leadership.lease();
    sabotage = new ControllerSabotage(this);
    controller = new Controller(cluster.spec(), lease.predecessorsAssuredNanos(), nanos());
    for (Site site : cluster.sites()) {
      for (CopyServer copy : site.copies) {
        copies.put(copy.host.name(), new CopySession(this, copy));
        rebuilds.put(copy.host.name(), new CopyRebuild(this, copy));
      }
      heads.put(site.name, new HeadSession(this, site));
      List<HeadServer> spares = site.heads.size() > 1 ? site.heads : List.of();
      spareHeads.put(
          site.name, spares.stream().map(head -> new SpareHeadSession(this, site, head)).toList());
    }
  }

  static void lead(ElectedNode.Leadership leadership) {
    GateNode gate = new GateNode(leadership);
    gate.restoreUnwaited();
    gate.tick();
    gate.welcome();
    gate.every((int) Event.Tick.INTERVAL.toMillis(), gate::tick);
    gate.every(WELCOME_MILLIS, gate::welcome);
  }

  Term term() {
    return lease.term();
  }

  /** As {@code UnwaitedRecord}. Here it is one step with the beginning of the term. */
  private void restoreUnwaited() {
    ZooKeeper zooKeeper = cluster.zooKeeper();
    Map<String, Lsn> kept = new HashMap<>();
    for (Site site : cluster.sites()) {
      Lsn stored =
          zooKeeper
              .unwaited
              .map(all -> all.getOrDefault(site.name, Lsn.MAX))
              .orElse(queues.madeAt());
      if (site.waitsForClosedTables() && !site.hasCeasedToWaitSince(stored)) {
        kept.put(site.name, stored);
        boolean trusts = cluster.sabotage() == Sabotage.SETTING_PROVES_THE_WAIT;
        inbox.add(new Event.UnwaitedRestored(site.name, trusts ? Lsn.ZERO : stored));
      }
    }
    zooKeeper.unwaited = Optional.of(kept);
  }

  private void storeUnwaited(Action.StoreUnwaited store) {
    ZooKeeper zooKeeper = cluster.zooKeeper();
    askZooKeeper(
        this,
        () -> {
          zooKeeper.gate.confirm(term());
          Map<String, Lsn> next = new HashMap<>(zooKeeper.unwaited.orElseThrow());
          next.put(store.site(), store.lsn());
          if (store.lsn().equals(Lsn.MAX)) {
            cluster
                .sites()
                .forEach(site -> site.noteEndOfWaiting(new Lsn(cluster.history().end())));
          }
          zooKeeper.unwaited = Optional.of(next);
          return true;
        },
        unused -> {
          world.reach(Rare.WAITING_RECORDED);
          if (store.lsn().equals(Lsn.MAX)) {
            post(new Event.WaitingCeased(store.site()));
          }
        },
        () -> after(RETRY_MILLIS, () -> storeUnwaited(store)));
  }

  /** An action may be answered at once, and that event waits for the other actions. */
  void post(Event event) {
    inbox.add(sabotage.distort(event));
    if (!handling) {
      handling = true;
      while (!inbox.isEmpty()) {
        trace(inbox.getFirst());
        controller.handle(inbox.remove(), nanos()).forEach(this::carryOut);
      }
      handling = false;
    }
  }

  void serveCapture(GateLink link, CaptureAttempt capture) {
    CapturePartition whole = CapturePartition.whole(cluster.plan().channels());
    captureLinks.add(link.atGate);
    link.atGate.open(
        () -> {
          Retention retention = controller.retention(whole, nanos());
          link.atGate.send(() -> capture.retain(retention));
        },
        () -> captureLinks.remove(link.atGate));
  }

  void watermarksReported(Event.WatermarksReported report) {
    post(report);
  }

  void serveApplyNode(GateLink link, long number, ApplyNode node) {
    applyLinks.add(link.atGate);
    post(new Event.ApplyNodeJoined(number, node.host.name()));
    link.atGate.open(
        () -> {
          Optional<List<AssignmentLimit>> limits =
              controller.applyLimits(number).map(sabotage::distort);
          for (AssignmentLimit limit : limits.orElse(List.of())) {
            CopyServer copy = cluster.copy(limit.assignment().copy());
            if (copy.site.hasRealTables()) {
              copy.proposed(limit.gate().lsn());
            }
          }
          link.atGate.send(() -> limits.ifPresent(all -> node.receive(all, term().number())));
        },
        () -> {
          applyLinks.remove(link.atGate);
          post(new Event.ApplyNodeLeft(number));
        });
  }

  void progressReported(long link, List<AssignmentProgress> progress) {
    post(new Event.ProgressReported(link, progress));
  }

  /** One request on a session of its own. */
  <T> void askZooKeeper(Node client, Supplier<T> request, Consumer<T> then, Runnable onFailure) {
    new Connection(client, cluster.zooKeeper(), ZooKeeper.TIMEOUT_MILLIS, onFailure)
        .call(request, then);
  }

  private void tick() {
    post(new Event.Tick(lease.assuredNanos(nanos())));
  }

  private void welcome() {
    for (GateClient client : cluster.gateClients()) {
      if (client.node.isAlive() && client.prefers(this)) {
        cluster
            .network()
            .send(host, client.node.host, () -> client.node.run(() -> client.welcome(this)));
      }
    }
  }

  private void carryOut(Action action) {
    trace(action);
    ZooKeeper zooKeeper = cluster.zooKeeper();
    if (sabotage.swallows(action)) {
      return;
    } else if (action instanceof Action.SendApplyLimits) {
      applyLinks.forEach(GateLink.End::changed);
    } else if (action instanceof Action.SendRetention) {
      captureLinks.forEach(GateLink.End::changed);
    } else if (action instanceof CopyAction step) {
      copies.get(step.copy()).carryOut(step);
    } else if (action instanceof HeadAction step) {
      heads.get(step.site()).carryOut(step);
    } else if (action instanceof ProbeCopy probe) {
      heads.get(probe.site()).probe(probe);
    } else if (action instanceof MaintainSpareHead step) {
      spareHeads.get(step.site()).get(step.head()).carryOut(step);
    } else if (action instanceof RebuildAction step) {
      rebuilds.get(step.copy()).carryOut(step);
    } else if (action instanceof Action.IssueAssignmentEpoch) {
      keepAsking(() -> new Event.AssignmentEpochIssued(zooKeeper.gate.nextEpoch(term())));
    } else if (action instanceof Action.ReadCaptureEpochs read) {
      keepAsking(
          () -> {
            zooKeeper.gate.confirm(term());
            long missed = cluster.sabotage() == Sabotage.STALE_ZOOKEEPER_READS ? 1 : 0;
            return new Event.CaptureEpochsRead(
                read.request(), List.of(Math.max(0, zooKeeper.capture.latestEpoch() - missed)));
          });
    } else if (action instanceof Action.ConfirmLeadership confirm) {
      awaitProof(nanos(), new Event.LeadershipConfirmed(confirm.request()));
    } else if (action instanceof Action.StoreUnwaited store) {
      storeUnwaited(store);
    } else if (!(action instanceof Action.Log)) {
      throw new IllegalStateException("the simulation cannot carry out " + action);
    }
  }

  private void keepAsking(Supplier<Event> request) {
    askZooKeeper(this, request, this::post, () -> after(RETRY_MILLIS, () -> keepAsking(request)));
  }

  private void awaitProof(long askedNanos, Event confirmed) {
    after(
        world.between(1, 40),
        () -> {
          if (lease.isProvenAfter(askedNanos)) {
            post(confirmed);
          } else {
            awaitProof(askedNanos, confirmed);
          }
        });
  }

  private void trace(Object step) {
    if (!(step instanceof Event.Tick)) {
      world.trace(
          () ->
              "%s/%d %s %s"
                  .formatted(host, term().number(), step instanceof Event ? "<-" : "->", step));
    }
  }
}
