package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tidemark.core.ProblemException;
import tidemark.core.apply.Batch;
import tidemark.core.apply.Progress;
import tidemark.core.apply.Worker;
import tidemark.core.gate.Clearance;
import tidemark.core.log.Frame;
import tidemark.core.publish.Reach;
import tidemark.core.schema.Table;

/** Runs the workers of some channels. After any failure it claims their channels again. */
final class ApplyNode extends Node {
  private static final int ANSWER_TIMEOUT_MILLIS = 30;

  /** A worker and the progress row that it has claimed. */
  private static final class Lane {
    final Worker worker;
    Replica.Claim claim;
    Optional<Long> answerDue = Optional.empty();

    Lane(Replica.Claim claim) {
      this.claim = claim;
      worker = new Worker(claim.channel(), claim.row().progress());
    }
  }

  /**
   * A batch, and the progress of each lane that shares it.
   *
   * @param found the rows as it found them, if it was written while earlier ones were uncommitted
   */
  private record Leg(
      Batch batch, List<Progress> next, Optional<List<Optional<Rows.Version>>> found) {}

  private final int index;
  private final Replica replica;
  private final Map<Integer, Table> tables;
  private final Map<Integer, Lane> lanes = new TreeMap<>();
  private List<Clearance> clearances = List.of();

  ApplyNode(Cluster cluster, int index) {
    super(cluster, Network.apply(index));
    this.index = index;
    replica = cluster.replica();
    tables =
        cluster.scenario().subject().catalog().tables().stream()
            .collect(Collectors.toMap(Table::id, table -> table));
  }

  @Override
  void start() {
    every(TICK_MILLIS, this::tick);
    // An idle worker would not notice that a zombie or a crash has taken its row.
    every(8 * TICK_MILLIS, () -> lanes.values().removeIf(this::isLostWhileIdle));
  }

  void clear(List<Clearance> latest) {
    clearances = latest;
  }

  private boolean isLostWhileIdle(Lane lane) {
    return lane.answerDue.isEmpty() && !replica.holds(lane.claim);
  }

  private void tick() {
    lanes.values().removeIf(lane -> lane.answerDue.filter(due -> due < world.now()).isPresent());
    for (int c = index; c < cluster.scenario().channels(); c += Network.APPLY_NODES) {
      if (!lanes.containsKey(c) && cluster.network().answers(host, Network.REPLICA)) {
        lanes.put(c, new Lane(replica.claim(c, queues)));
      }
    }
    work();
  }

  private void work() {
    List<Lane> sharing = new ArrayList<>();
    for (Lane lane : List.copyOf(lanes.values())) {
      if (isReady(lane)) {
        sharing.add(lane);
      }
      if (!sharing.isEmpty() && world.percent(40)) {
        apply(List.copyOf(sharing));
        sharing.clear();
      }
    }
    if (!sharing.isEmpty()) {
      apply(sharing);
    }
    Map<Integer, Reach> reaches = new TreeMap<>();
    lanes.forEach((channel, lane) -> reaches.put(channel, reach(lane)));
    GateNode gate = cluster.gate();
    tell(gate, () -> gate.hint(reaches));
  }

  private Reach reach(Lane lane) {
    Progress stored = lane.claim.row().progress();
    return lane.answerDue.isEmpty() && !cluster.isStalled(lane.claim.channel())
        ? lane.worker.coast(clearance(lane))
        : new Reach(stored.reach(), stored.applied().lsn());
  }

  private boolean isReady(Lane lane) {
    return lane.answerDue.isEmpty()
        && !cluster.isStalled(lane.claim.channel())
        && lane.worker.hasWork(clearance(lane));
  }

  private Clearance clearance(Lane lane) {
    return clearances.isEmpty() ? Clearance.NONE : clearances.get(lane.claim.channel());
  }

  private void apply(List<Lane> sharing) {
    world.reachIf(sharing.size() > 1, Rare.BATCH_SHARED);
    List<Leg> legs = new ArrayList<>();
    try {
      do {
        legs.add(fill(sharing, legs));
      } while (sharing.size() == 1 && sharing.get(0).worker.mayFillAhead() && world.percent(70));
    } catch (ProblemException e) {
      if (sharing.stream().allMatch(lane -> replica.holds(lane.claim))) {
        throw e;
      }
      // A zombie reads a stage that is no longer its own, and can make no sense of it.
      lanes.values().removeAll(sharing);
      return;
    }
    send(sharing, legs);
  }

  private Leg fill(List<Lane> sharing, List<Leg> uncommitted) {
    Batch batch = new Batch(cluster.scenario().subject().catalog(), tables);
    List<Progress> next = new ArrayList<>();
    for (Lane lane : sharing) {
      read(lane);
      int maxBytes = cluster.scenario().batchBytes();
      next.add(lane.worker.fill(batch, clearance(lane), replica.stage(), maxBytes));
    }
    Throttles.checkBatch(cluster, batch, sharing.size());
    boolean waits =
        cluster.sabotage() != Sabotage.WRITE_AHEAD_BLINDLY
            && uncommitted.stream().anyMatch(leg -> leg.batch().sharesRowsWith(batch));
    world.reachIf(waits, Rare.BATCH_WAITED_FOR_ITS_ROWS);
    boolean ahead = !waits && !uncommitted.isEmpty();
    return new Leg(
        batch,
        next,
        ahead ? Optional.of(replica.rows().foundBy(batch.writes())) : Optional.empty());
  }

  /** Commits the first leg, and each of the others once the one before has been answered. */
  private void send(List<Lane> sharing, List<Leg> legs) {
    Leg leg = legs.get(0);
    List<Replica.Step> steps = new ArrayList<>();
    for (int i = 0; i < sharing.size(); i++) {
      steps.add(new Replica.Step(sharing.get(i).claim, leg.next().get(i)));
      sharing.get(i).answerDue = Optional.of(world.now() + ANSWER_TIMEOUT_MILLIS);
    }
    Network network = cluster.network();
    network.send(
        host,
        Network.REPLICA,
        () -> {
          if (leg.found().isPresent() && replica.holds(steps.get(0).claim())) {
            world.reach(Rare.BATCH_WRITTEN_AHEAD);
            boolean same = leg.found().get().equals(replica.rows().foundBy(leg.batch().writes()));
            DurableOnce.require(same, "a batch", "was written ahead of a change to its rows");
          }
          if (replica.commit(leg.batch(), steps)) {
            List<Leg> rest = legs.subList(1, legs.size());
            network.send(Network.REPLICA, host, () -> run(() -> committed(sharing, steps, rest)));
          }
        });
  }

  private void read(Lane lane) {
    int channel = lane.claim.channel();
    boolean readsAhead = world.percent(30);
    if (!(lane.worker.needsFrames() || readsAhead)
        || !cluster.network().answers(host, Network.queue(channel))) {
      return;
    }
    long from = lane.worker.received().frames();
    long to = Math.min(clearance(lane).tail().frames(), from + world.oneOf(1, 3, 100));
    for (long next = from; next < to; next++) {
      Optional<Frame> frame = queues.of(channel).read(next);
      if (frame.isEmpty()) {
        DurableOnce.require(!replica.holds(lane.claim), "frame " + next, "is needed and gone");
        return;
      }
      lane.worker.receive(frame.get());
    }
  }

  private void committed(List<Lane> sharing, List<Replica.Step> steps, List<Leg> rest) {
    for (int i = 0; i < sharing.size(); i++) {
      Lane lane = sharing.get(i);
      lane.claim = lane.claim.after(steps.get(i).next());
      lane.answerDue = Optional.empty();
    }
    if (!rest.isEmpty()) {
      send(sharing, rest);
    } else if (world.percent(50)) {
      work();
    }
  }
}
