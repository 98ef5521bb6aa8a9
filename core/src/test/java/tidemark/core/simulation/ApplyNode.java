package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tidemark.core.ProblemException;
import tidemark.core.apply.Batch;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.Worker;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.log.Frame;
import tidemark.core.publish.ResolvedLsn;
import tidemark.core.schema.Table;

/** Runs the workers of some channels. After any failure it claims their channels again. */
final class ApplyNode extends Node {
  private static final int ANSWER_TIMEOUT_MILLIS = 30;

  /** A worker and the progress row that it has claimed. */
  private static final class Channel {
    final Worker worker;
    Replica.Claim claim;
    Optional<Long> answerDue = Optional.empty();

    Channel(Replica.Claim claim) {
      this.claim = claim;
      worker = new Worker(claim.channel(), claim.row().progress());
    }
  }

  /**
   * A batch, and the progress of each channel that shares it.
   *
   * @param found the rows as it found them, if it was written while earlier ones were uncommitted
   */
  private record Leg(
      Batch batch, List<ChannelProgress> next, Optional<List<Optional<Rows.Version>>> found) {}

  private final int index;
  private final Replica replica;
  private final Map<Integer, Table> tables;
  private final Map<Integer, Channel> channels = new TreeMap<>();
  private List<ApplyLimit> clearances = List.of();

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
    every(8 * TICK_MILLIS, () -> channels.values().removeIf(this::isLostWhileIdle));
  }

  void clear(List<ApplyLimit> latest) {
    clearances = latest;
  }

  private boolean isLostWhileIdle(Channel own) {
    return own.answerDue.isEmpty() && !replica.holds(own.claim);
  }

  private void tick() {
    channels.values().removeIf(own -> own.answerDue.filter(due -> due < world.now()).isPresent());
    for (int c = index; c < cluster.scenario().channels(); c += Network.APPLY_NODES) {
      if (!channels.containsKey(c) && cluster.network().answers(host, Network.REPLICA)) {
        channels.put(c, new Channel(replica.claim(c, queues)));
      }
    }
    work();
  }

  private void work() {
    List<Channel> sharing = new ArrayList<>();
    for (Channel own : List.copyOf(channels.values())) {
      if (isReady(own)) {
        sharing.add(own);
      }
      if (!sharing.isEmpty() && world.percent(40)) {
        apply(List.copyOf(sharing));
        sharing.clear();
      }
    }
    if (!sharing.isEmpty()) {
      apply(sharing);
    }
    Map<Integer, ResolvedLsn> reaches = new TreeMap<>();
    channels.forEach((channel, own) -> reaches.put(channel, reach(own)));
    GateNode gate = cluster.gate();
    tell(gate, () -> gate.hint(reaches));
  }

  private ResolvedLsn reach(Channel own) {
    ChannelProgress stored = own.claim.row().progress();
    return own.answerDue.isEmpty() && !cluster.isStalled(own.claim.channel())
        ? own.worker.advanceWithoutWriting(clearance(own))
        : new ResolvedLsn(stored.resolved(), stored.applied().lsn());
  }

  private boolean isReady(Channel own) {
    return own.answerDue.isEmpty()
        && !cluster.isStalled(own.claim.channel())
        && own.worker.hasWork(clearance(own));
  }

  private ApplyLimit clearance(Channel own) {
    return clearances.isEmpty() ? ApplyLimit.NONE : clearances.get(own.claim.channel());
  }

  private void apply(List<Channel> sharing) {
    world.reachIf(sharing.size() > 1, Rare.BATCH_SHARED);
    List<Leg> legs = new ArrayList<>();
    try {
      do {
        legs.add(fill(sharing, legs));
      } while (sharing.size() == 1 && sharing.get(0).worker.mayFillAhead() && world.percent(70));
    } catch (ProblemException e) {
      if (sharing.stream().allMatch(own -> replica.holds(own.claim))) {
        throw e;
      }
      // A zombie reads a stage that is no longer its own, and can make no sense of it.
      channels.values().removeAll(sharing);
      return;
    }
    send(sharing, legs);
  }

  private Leg fill(List<Channel> sharing, List<Leg> uncommitted) {
    Batch batch = new Batch(cluster.scenario().subject().catalog(), tables);
    List<ChannelProgress> next = new ArrayList<>();
    for (Channel own : sharing) {
      read(own);
      int maxBytes = cluster.scenario().batchBytes();
      next.add(own.worker.fill(batch, clearance(own), replica.stage(), maxBytes));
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
  private void send(List<Channel> sharing, List<Leg> legs) {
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

  private void read(Channel own) {
    int channel = own.claim.channel();
    boolean readsAhead = world.percent(30);
    if (!(own.worker.needsFrames() || readsAhead)
        || !cluster.network().answers(host, Network.queue(channel))) {
      return;
    }
    long from = own.worker.received().frames();
    long to = Math.min(clearance(own).tail().frames(), from + world.oneOf(1, 3, 100));
    for (long next = from; next < to; next++) {
      Optional<Frame> frame = queues.of(channel).read(next);
      if (frame.isEmpty()) {
        DurableOnce.require(!replica.holds(own.claim), "frame " + next, "is needed and gone");
        return;
      }
      own.worker.receive(frame.get());
    }
  }

  private void committed(List<Channel> sharing, List<Replica.Step> steps, List<Leg> rest) {
    for (int i = 0; i < sharing.size(); i++) {
      Channel own = sharing.get(i);
      own.claim = own.claim.after(steps.get(i).next());
      own.answerDue = Optional.empty();
    }
    if (!rest.isEmpty()) {
      send(sharing, rest);
    } else if (world.percent(50)) {
      work();
    }
  }
}
