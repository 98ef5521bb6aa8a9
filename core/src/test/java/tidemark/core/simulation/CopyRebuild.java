package tidemark.core.simulation;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.controller.RebuildAction;
import tidemark.core.controller.RebuildEvent;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;

/** Carries out the rebuilds of one copy, in the steps of the product's class of this name. */
final class CopyRebuild {
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int POLL_MILLIS = 100;
  private static final int GIVE_WAY_PERCENT = 30;

  private final GateNode gate;
  private final Cluster cluster;
  private final CopyServer copy;
  private final String name;
  private final Map<Integer, QueueOffset> offsets = new TreeMap<>();
  private Node work;
  private boolean failed;
  private int startsAtBeginning;
  private List<CopyServer> targets;
  private TimedLsn startGate;
  private Consumer<RebuildAction.CaptureState.Outcome> onCaptureState;

  CopyRebuild(GateNode gate, CopyServer copy) {
    this.gate = gate;
    this.copy = copy;
    cluster = gate.cluster;
    name = copy.host.name();
  }

  void carryOut(RebuildAction action) {
    if (action instanceof RebuildAction.CaptureState state) {
      onCaptureState.accept(state.outcome());
    } else {
      if (action instanceof RebuildAction.FromSource) {
        cluster.source().snapshotFollows(gate.controller.gate().lsn());
      }
      work = new Node(gate);
      work.after(failed ? gate.world.between(20, 500) : 0, () -> begin(action));
      failed = false;
    }
  }

  private void begin(RebuildAction action) {
    startsAtBeginning = copy.isUp() ? copy.starts() : 0;
    if (action instanceof RebuildAction.ReadFirstFrames read) {
      gate.askZooKeeper(
          work,
          () -> {
            cluster.zooKeeper().gate.confirm(gate.term());
            Map<Integer, Long> first = firstFrames(read.needed().keySet());
            first.putAll(firstFrames(read.alsoToRead(first)));
            return first;
          },
          first -> gate.post(new RebuildEvent.FirstFramesRead(name, first)),
          this::fail);
    } else if (action instanceof RebuildAction.CreatePlaceholders) {
      connect(copy).call(() -> new RebuildEvent.PlaceholdersCreated(name), gate::post);
    } else if (action instanceof RebuildAction.FromPeer step) {
      work.after(POLL_MILLIS, this::supervise);
      copy.rebuilds.add(work);
      fromPeer(cluster.copy(step.peer()));
    } else if (action instanceof RebuildAction.FromSource step) {
      targets = step.copies().stream().map(cluster::copy).toList();
      work.after(POLL_MILLIS, this::supervise);
      targets.forEach(target -> target.rebuilds.add(work));
      offsets.clear();
      chooseStart();
      awaitCapture(new Lsn(cluster.history().end()), this::chooseStart, this::takeSnapshot);
    } else {
      throw new IllegalStateException("the simulation cannot carry out " + action);
    }
  }

  private Map<Integer, Long> firstFrames(Collection<Integer> channels) {
    Map<Integer, Long> first = new TreeMap<>();
    channels.forEach(each -> first.put(each, gate.queues.of(each).begin().frames()));
    return first;
  }

  private void fromPeer(CopyServer peer) {
    Connection holder = connect(peer);
    holder.call(
        peer::snapshot,
        image ->
            empty(
                copy,
                false,
                (connection, attempt) ->
                    afterLoad(
                        copy,
                        () ->
                            holder.execute(
                                () -> {},
                                () ->
                                    finishOrGiveWay(
                                        connection, () -> copy.fillFromPeer(attempt, image))))));
  }

  /** A schema change on the peer can end its snapshot. Here that is left to chance. */
  private void finishOrGiveWay(Connection target, Runnable fill) {
    if (cluster.scenario().kind() == Scenario.Kind.SPARES
        || (!isSlow() && gate.world.percent(GIVE_WAY_PERCENT))) {
      gate.world.reach(Rare.REBUILD_GAVE_WAY);
      work.kill();
      gate.post(new RebuildEvent.GaveWay(name));
    } else {
      target.execute(fill, () -> finish(Rare.REBUILT_FROM_PEER));
    }
  }

  /** As {@code RetentionPin.hold}: the copies will read the queues from their present ends. */
  private void chooseStart() {
    startGate = gate.controller.gate();
    cluster.source().snapshotFollows(startGate.lsn());
    for (CopyServer target : targets) {
      for (int channel : target.channels) {
        long frames = gate.controller.queueEnd(channel).tail().frames();
        offsets.put(channel, gate.queues.of(channel).lastBreak(frames));
      }
    }
    gate.post(new RebuildEvent.StartChosen(name, startGate, new TreeMap<>(offsets)));
  }

  private void awaitCapture(Lsn lsn, Runnable meanwhile, Runnable then) {
    onCaptureState =
        outcome -> {
          switch (outcome) {
            case REACHED -> work.after(1, then);
            case STALLED -> work.after(1, this::fail);
            case ADVANCING -> {
              work.after(1, meanwhile);
              work.after(POLL_MILLIS, () -> awaitCapture(lsn, meanwhile, then));
            }
          }
        };
    gate.post(new RebuildEvent.AwaitsCapture(name, lsn));
  }

  private void takeSnapshot() {
    chooseStart();
    awaitEndOf(cluster.workload().openSessions());
  }

  /** A new slot's snapshot comes after the transactions that were open when it was asked for. */
  private void awaitEndOf(List<Session> open) {
    if (cluster.areSnapshotsDelayed()
        || cluster.workload().openSessions().stream().anyMatch(open::contains)) {
      work.after(Node.TICK_MILLIS, () -> awaitEndOf(open));
    } else {
      Lsn snapshot = cluster.workload().markSnapshot();
      awaitCapture(snapshot, () -> {}, () -> load(snapshot));
    }
  }

  private void load(Lsn snapshot) {
    // Some rows of a resync may lie before the offsets, so it has to start over.
    Catalog archived = cluster.workload().schema().archivedAt(snapshot);
    SchemaChange.Close close =
        SchemaChange.Close.forRebuild(
            archived.closed().keySet().stream().sorted().toList(), archived);
    gate.world.reachIf(!close.tables().isEmpty(), Rare.REBUILT_WITH_CLOSED_TABLE);
    Lsn floor = close.tables().isEmpty() ? snapshot : cluster.workload().announce(close);
    Catalog catalog = close.applyTo(archived).catalog();
    Map<Integer, ChannelProgress> positions = new TreeMap<>();
    offsets.forEach(
        (channel, offset) ->
            positions.put(
                channel,
                new ChannelProgress(
                    new TimedLsn(snapshot, 0),
                    0,
                    0,
                    startGate,
                    ChannelProgress.Cursor.start(offset))));
    int shards = targets.size();
    int[] left = {shards};
    Rare kind = targets.size() > 1 ? Rare.SHARDS_REBUILT_TOGETHER : Rare.REBUILT_FROM_SOURCE;
    for (CopyServer target : targets) {
      empty(
          target,
          shards > 1 && shards == target.site.shards(),
          (connection, attempt) ->
              afterLoad(
                  target,
                  () ->
                      connection.execute(
                          () -> {
                            target.fillFromSource(attempt, snapshot, floor, catalog, positions);
                            if (isSlow()) {
                              cluster.rebuildsEnd().filled(target, shards, floor);
                            }
                          },
                          () -> {
                            if (--left[0] == 0) {
                              finish(kind);
                            }
                          })));
    }
  }

  /** Confirms that the term lasts, and empties the copy. */
  private void empty(CopyServer target, boolean withAllShards, BiConsumer<Connection, Long> then) {
    gate.askZooKeeper(
        work,
        () -> {
          cluster.zooKeeper().gate.confirm(gate.term());
          return connect(target);
        },
        connection ->
            connection.call(
                () -> target.beginBuilding(withAllShards),
                attempt -> then.accept(connection, attempt)),
        this::fail);
  }

  /** Then no peer gives way, so a copy goes to the source only if its shard is lost. */
  private boolean isSlow() {
    return cluster.scenario().kind() == Scenario.Kind.REBUILDS;
  }

  private void afterLoad(CopyServer target, Runnable then) {
    long began = gate.world.now();
    int millis = gate.world.between(1, gate.world.oneOf(20, 300, 2000)) * (isSlow() ? 8 : 1);
    work.after(millis, () -> afterHang(target, began, then));
  }

  /** As {@code LoadWatch}. */
  private void afterHang(CopyServer target, long began, Runnable then) {
    if (!target.doLoadsHang()) {
      then.run();
      return;
    } else if (gate.world.now() - began > cluster.scenario().giveUp().toMillis()) {
      gate.post(new RebuildEvent.Hangs(name));
    }
    work.after(POLL_MILLIS, () -> afterHang(target, began, then));
  }

  /** As {@code RebuildRunner.supervise}. */
  private void supervise() {
    Optional<String> why = gate.controller.whyRebuildMustEnd(name);
    if (copy.site.isOneServer() && copy.starts() != startsAtBeginning) {
      fail();
    } else if (why.isEmpty()) {
      work.after(POLL_MILLIS, this::supervise);
    } else {
      gate.world.reach(
          why.get().contains("peer") ? Rare.REBUILD_LOST_ITS_PEER : Rare.HUNG_REBUILD_ENDED);
      fail();
    }
  }

  private Connection connect(CopyServer server) {
    return new Connection(work, server, TIMEOUT_MILLIS, this::fail);
  }

  private void finish(Rare kind) {
    gate.world.reach(kind);
    work.kill();
    gate.post(new RebuildEvent.Finished(name));
  }

  private void fail() {
    gate.world.reach(Rare.REBUILD_FAILED);
    failed = true;
    work.kill();
    gate.post(new RebuildEvent.Failed(name, "the rebuild has failed"));
  }
}
