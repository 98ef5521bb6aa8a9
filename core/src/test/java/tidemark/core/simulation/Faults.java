package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Breaks things at random for a while. Each run has only some kinds, so that those go deep. */
final class Faults {
  private final Cluster cluster;
  private final World world;
  private final boolean isCluster;
  private final List<Runnable> kinds = new ArrayList<>();
  private int meanGapMillis;

  Faults(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    isCluster = cluster.scenario().kind().isCluster();
    meanGapMillis = isCluster ? world.oneOf(300, 900, 2500) : world.oneOf(30, 80, 250);
    if (cluster.scenario().kind().replans()) {
      replanAgainAndAgain();
    }
    List<Runnable> all = new ArrayList<>(pipelineFaults());
    if (isCluster) {
      all.addAll(clusterFaults());
      all.addAll(sequences());
    }
    int percent = isCluster ? world.oneOf(12, 30) : 50;
    if (cluster.scenario().kind() == Scenario.Kind.SOME_DISKS) {
      kinds.add(this::restoreSomeDisks);
      all.stream().filter(kind -> world.percent(5)).forEach(kinds::add);
      meanGapMillis = 2000;
    } else if (cluster.scenario().kind().restores()) {
      restores().stream().filter(kind -> world.percent(30)).forEach(kinds::add);
      kinds.add(world.oneOf(restores()));
      all.stream().filter(kind -> world.percent(5)).forEach(kinds::add);
      meanGapMillis = 2000;
    } else if (cluster.scenario().kind() == Scenario.Kind.REBUILDS) {
      kinds.add(this::loseShard);
      kinds.add(this::loseMovedRows);
      rebuildFaults().stream().filter(kind -> world.percent(40)).forEach(kinds::add);
      meanGapMillis = world.oneOf(5000, 20_000);
    } else if (cluster.scenario().kind() == Scenario.Kind.SPARES) {
      kinds.add(this::emptySpareBesideSlowCopy);
      meanGapMillis = 1000;
    } else if (isCluster && world.percent(20)) {
      kinds.add(world.oneOf(sequences())); // Other faults would mostly spoil it.
      meanGapMillis = 4000;
    }
    while (kinds.isEmpty()) {
      all.stream().filter(kind -> world.percent(percent)).forEach(kinds::add);
    }
  }

  /** Goes on beside the faults. */
  private void replanAgainAndAgain() {
    int gap = world.between(0, isCluster ? 2500 : 250);
    if (world.now() + gap < cluster.scenario().faultMillis()) {
      world.after(
          gap,
          () -> {
            cluster.latestAttempt().ifPresent(attempt -> attempt.run(attempt::replan));
            replanAgainAndAgain();
          });
    }
  }

  private List<Runnable> pipelineFaults() {
    return List.of(
        () -> restartOrFreeze(cluster.capture().leader()),
        () -> restartOrFreeze(cluster.gate().leader()),
        () -> restartOrFreeze(world.oneOf(cluster.nodeHosts())),
        this::failAttempt,
        () -> restart(world.oneOf(cluster.copies())),
        () -> world.oneOf(cluster.queues().all()).crash(),
        () -> cut(cluster.capture().leader(), world.oneOf(cluster.queues().all()).host, duration()),
        this::cutAnotherPath,
        this::stall,
        this::losePower);
  }

  private List<Runnable> clusterFaults() {
    return List.of(
        () -> restart(anyHeadOrCopy()),
        () -> freeze(anyHeadOrCopy()),
        () -> freeze(cluster.zooKeeper()),
        () -> partition(world.oneOf(cluster.network().hosts())::equals),
        () -> partition(cluster.gate().leader()::equals),
        () -> partition(anyHeadOrCopy().host::equals),
        () -> partition(host -> host.site() == 0),
        this::splitBrain,
        this::cutHeadFromCopies,
        () -> cut(cluster.gate().leader(), anyHeadOrCopy().host, duration()),
        () -> cut(world.oneOf(cluster.gate().hosts()), cluster.zooKeeper().host, duration()),
        () -> replaceDisk(false),
        () -> replaceDisk(true),
        this::loseShard,
        this::resign);
  }

  /** Several faults in an order that chance would seldom find. */
  private List<Runnable> sequences() {
    return List.of(
        this::splitBrainAndRestartSuccessor,
        this::switchHeadAndRestoreCopy,
        this::restartBehindBacklog,
        this::loseGateThenRestart,
        this::loseGateTwiceThenRestore);
  }

  private List<Runnable> restores() {
    return List.of(
        this::loseQueues,
        this::rebuildShardThenLoseQueues,
        this::restoreAllDisks,
        this::hearOnlyADeposedCapture,
        this::switchWaitingThenRestore);
  }

  private List<Runnable> rebuildFaults() {
    return List.of(
        this::loseShardDuringResync,
        this::hangInRebuild,
        this::resign,
        () -> restartOrFreeze(world.oneOf(cluster.applyHosts())));
  }

  void start() {
    backUp();
    int gap = world.between(0, 2 * meanGapMillis);
    if (world.now() + gap < cluster.scenario().faultMillis()) {
      world.after(
          gap,
          () -> {
            world.oneOf(kinds).run();
            start();
          });
    } else {
      world.after(cluster.scenario().faultMillis() - world.now(), cluster.network()::calm);
    }
  }

  private void backUp() {
    cluster.copies().forEach(CopyServer::backUp);
    cluster.sites().forEach(site -> site.heads.forEach(HeadServer::backUp));
  }

  /** A leader that is frozen for long enough wakes up as a zombie. */
  private void restartOrFreeze(Host host) {
    int millis = duration();
    if (world.percent(50)) {
      int down = world.oneOf(0, millis);
      trace("kills", host, down);
      cluster.restartNode(host, down);
    } else {
      trace("freezes", host, millis);
      cluster.processOn(host).processor.freeze(millis);
    }
  }

  private void failAttempt() {
    trace("ends", "capture's attempt", 0);
    cluster.latestAttempt().ifPresent(attempt -> attempt.run(attempt::fail));
  }

  private void resign() {
    trace("ends", "the gate's term", 0);
    ElectedNode leader = cluster.gate().processOn(cluster.gate().leader());
    leader.run(() -> leader.leadership().ifPresent(ElectedNode.Leadership::resign));
  }

  private void restart(Server server) {
    int down = downtime();
    trace("restarts", server, down);
    server.restart(down);
  }

  private void freeze(Server server) {
    int millis = duration();
    trace("freezes", server, millis);
    server.processor.freeze(millis);
  }

  private void replaceDisk(boolean empty) {
    replaceDisk(anyHeadOrCopy(), empty);
  }

  private void replaceDisk(Server server, boolean empty) {
    if (cluster.areQueuesAboutToBeReplaced()) {
      return;
    }
    int down = downtime();
    trace(empty ? "empties the disk of" : "restores an old disk of", server, down);
    world.reach(empty ? Rare.DISK_EMPTIED : Rare.OLD_DISK_RESTORED);
    cluster.trimming().diskReplaced(server);
    cluster.rebuildsEnd().diskReplaced();
    if (server instanceof CopyServer copy && empty) {
      copy.restartWithEmptyDisk(down);
    } else if (server instanceof CopyServer copy) {
      copy.restartWithOldDisk(down);
    } else if (empty) {
      ((HeadServer) server).restartWithEmptyDisk(down);
    } else {
      ((HeadServer) server).restartWithOldDisk(down);
    }
  }

  private void loseQueues() {
    trace("loses", "the queues", 0);
    cluster.loseQueuesIfCopiesAreBuilt();
  }

  /** One shard stands still, and the first is rebuilt from the source meanwhile. */
  private void rebuildShardThenLoseQueues() {
    List<CopyServer> first = cluster.firstCopies();
    CopyServer last = first.get(first.size() - 1);
    last.site.copiesOf(last.shard.number()).forEach(copy -> stall(copy, 5000));
    if (first.size() > 1) {
      world.after(
          world.between(100, 1000),
          () ->
              cluster.copies().stream()
                  .filter(copy -> copy.shard.holds(0))
                  .forEach(copy -> replaceDisk(copy, true)));
    }
    world.after(world.between(2000, 4500), this::loseQueues);
  }

  /** Capture is replaced without knowing. A new gate hears only from it, and meets an old disk. */
  private void hearOnlyADeposedCapture() {
    Host deposed = cluster.capture().leader();
    List<Host> others = new ArrayList<>(cluster.capture().hosts());
    others.remove(deposed);
    others.forEach(other -> cluster.network().cut(deposed, other, 8000));
    cluster.network().cut(deposed, cluster.zooKeeper().host, 8000);
    Site site = world.oneOf(cluster.sites());
    world.after(
        world.between(2000, 2500),
        () -> {
          List<Runnable> images =
              new ArrayList<>(site.copies.stream().map(CopyServer::keepImage).toList());
          site.heads.forEach(head -> images.add(head.keepImage()));
          Queues before = cluster.queues();
          world.after(
              world.between(200, 1000),
              () -> {
                if (before.equals(cluster.queues())) {
                  trace("restores all disks of", site, 0);
                  for (Host gate : cluster.gate().hosts()) {
                    others.forEach(other -> cluster.network().cut(other, gate, 4000));
                    cluster.restartNode(gate, 0);
                  }
                  site.copies.forEach(cluster.trimming()::diskReplaced);
                  images.forEach(Runnable::run);
                }
              });
        });
  }

  private void restoreAllDisks() {
    trace("keeps an image of", "all disks", 0);
    cluster.keepImage();
    world.after(
        world.between(100, 3000),
        () -> {
          trace("restores", "all disks", 0);
          cluster.restoreImage();
        });
  }

  /** Takes three images, and restores from those and all earlier ones. */
  private void restoreSomeDisks() {
    int millis = world.between(100, 3000);
    for (int image = 0; image < 3; image++) {
      world.after(world.between(0, millis - 1), cluster::keepImage);
    }
    world.after(
        millis,
        () -> {
          trace("restores", "some disks", 0);
          cluster.restoreSomeImages();
        });
  }

  private void switchWaitingThenRestore() {
    cluster.delayResyncs(5000);
    switchWaitingThenRestore(world.oneOf(cluster.sites()), world.oneOf(0, 20, 20));
  }

  /**
   * A site's setting changes, at best while it shows a closed table. Its readers' server may then
   * return with an old disk.
   */
  private void switchWaitingThenRestore(Site site, int pollsLeft) {
    SourceSchema schema = cluster.workload().schema();
    if (pollsLeft > 0
        && !site.waitsForClosedTables()
        && site.answers().stream().allMatch(it -> !schema.archivedAt(it.lsn()).holdsSites())) {
      world.after(world.between(5, 300), () -> switchWaitingThenRestore(site, pollsLeft - 1));
      return;
    }
    trace("switches the waiting of", site, 0);
    cluster.switchWaiting(site);
    if (world.percent(70)) {
      world.after(world.oneOf(1, 300, 2000), () -> replaceDisk(site.readerEndpoint(), false));
    }
  }

  /** Only the source is left to rebuild from. */
  private void loseShard() {
    CopyServer one = world.oneOf(cluster.copies());
    boolean empty = world.percent(50);
    cluster.copies().stream()
        .filter(copy -> copy.shard.equals(one.shard))
        .forEach(copy -> replaceDisk(copy, empty));
  }

  private void loseShardDuringResync() {
    cluster.workload().requestResync(world.between(1, Scenario.TABLES));
    cluster.delayResyncs(world.between(0, 12_000));
    loseShard();
  }

  /** As a trigger would that someone has put on the copies. */
  private void loseMovedRows() {
    Site site = world.oneOf(cluster.sites());
    trace("drops the moved rows of", site, 1000);
    site.copies.forEach(copy -> copy.stage().dropHandovers(1000));
    cluster.workload().changeThenTruncate();
  }

  private void hangInRebuild() {
    CopyServer copy = world.oneOf(cluster.copies());
    trace("hangs the loads of", copy, 30_000);
    copy.hangLoads(30_000);
    replaceDisk(copy, true);
  }

  /** Only once. The other shards then wait for rows from below the spare's floor. */
  private void emptySpareBesideSlowCopy() {
    List<CopyServer> shard = cluster.sites().get(0).copiesOf(0);
    if (shard.get(1).isOriginal()) {
      stall(shard.get(0), 9000);
      replaceDisk(shard.get(1), true);
    }
  }

  private void stall() {
    stall(world.oneOf(cluster.copies()), duration());
  }

  private void stall(CopyServer copy, int millis) {
    int channel = world.oneOf(copy.channels);
    trace("stalls channel " + channel + " on", copy, millis);
    copy.stall(channel, millis);
  }

  /** A site falls behind, and then the server that its readers use restarts. */
  private void restartBehindBacklog() {
    Site site = world.oneOf(cluster.sites());
    site.copiesOf(0).forEach(copy -> stall(copy, 9000));
    world.after(
        world.between(200, 1500),
        () -> (site.heads.isEmpty() ? site.copies : site.heads).forEach(this::restart));
  }

  /**
   * A site is cut off from the gate for long, and then the server that its readers use restarts.
   */
  private void loseGateThenRestart() {
    Site site = world.oneOf(cluster.sites());
    cutOffFromGate(site, 11_000);
    world.after(world.between(100, 4000), () -> restart(site.readerEndpoint()));
  }

  /** The site catches up between two outages, and then goes back to the disks of the first. */
  private void loseGateTwiceThenRestore() {
    Site site = world.oneOf(cluster.sites());
    cutOffFromGate(site, 1000);
    world.after(900, this::backUp);
    world.after(1800, () -> cutOffFromGate(site, 6000));
    List<Server> victims = world.percent(50) ? site.servers() : List.of(site.readerEndpoint());
    world.after(world.between(1900, 3000), () -> victims.forEach(each -> replaceDisk(each, false)));
  }

  private void cutOffFromGate(Site site, int millis) {
    List<Host> side = new ArrayList<>(cluster.applyHostsOf(site));
    site.servers().forEach(server -> side.add(server.host));
    partition(side::contains, millis);
  }

  private void cutAnotherPath() {
    Host copy = world.oneOf(cluster.copies()).host;
    Host gate = cluster.gate().leader();
    Host zooKeeper = cluster.zooKeeper().host;
    if (world.percent(50)) {
      Host queue = world.oneOf(cluster.queues().all()).host;
      cut(world.oneOf(cluster.applyHosts()), world.oneOf(List.of(gate, copy, queue)), duration());
    } else {
      cut(gate, world.oneOf(List.of(cluster.capture().leader(), copy, zooKeeper)), duration());
    }
  }

  private void cutHeadFromCopies() {
    Site site = world.oneOf(cluster.sites());
    if (!site.heads.isEmpty()) {
      Host head = world.oneOf(site.heads).host;
      int millis = duration();
      site.copiesOf(0).forEach(copy -> cut(head, copy.host, millis));
    }
  }

  private void cut(Host one, Host other, int millis) {
    int direction = world.between(0, 2);
    trace("cuts", one + List.of(" <- ", " -> ", " <-> ").get(direction) + other, millis);
    if (direction != 0) {
      cluster.network().cut(one, other, millis);
    }
    if (direction != 1) {
      cluster.network().cut(other, one, millis);
    }
  }

  /** The gate's leader is cut off together with some of the servers, and goes on with those. */
  private void splitBrain() {
    splitBrain(duration());
  }

  /** The successor dies, and its next process hears the old leader before it reads ZooKeeper. */
  private void splitBrainAndRestartSuccessor() {
    Host old = cluster.gate().leader();
    Host zooKeeper = cluster.zooKeeper().host;
    int millis = world.between(2000, 8000);
    cluster.network().cut(old, zooKeeper, millis + 3000);
    splitBrain(millis);
    world.after(
        millis - 10,
        () -> {
          Host successor = cluster.gate().leader();
          cut(successor, zooKeeper, duration());
          cluster.restartNode(successor, 0);
        });
  }

  /** A copy forgets the new head's fencing token while the old head still has its lease. */
  private void switchHeadAndRestoreCopy() {
    Site site = world.oneOf(cluster.sites());
    site.answers()
        .forEach(answer -> cut(cluster.gate().leader(), answer.server().host, duration()));
    site.copies.forEach(CopyServer::backUp);
    world.after(world.between(1500, 3000), () -> replaceDisk(world.oneOf(site.copies), false));
  }

  private void splitBrain(int millis) {
    List<Host> side = new ArrayList<>(List.of(cluster.gate().leader()));
    for (Site site : cluster.sites()) {
      site.answers().forEach(answer -> side.add(answer.server().host));
      for (int shard = 0; shard < site.shards(); shard++) {
        side.add(world.oneOf(site.copiesOf(shard)).host);
      }
    }
    cluster.nodeHosts().stream().filter(host -> world.percent(15)).forEach(side::add);
    partition(side::contains, millis);
  }

  private void partition(Predicate<Host> isOnOneSide) {
    partition(isOnOneSide, duration());
  }

  private void partition(Predicate<Host> isOnOneSide, int millis) {
    List<Host> all = cluster.network().hosts();
    List<Host> side = all.stream().filter(isOnOneSide).toList();
    trace("cuts off", side, millis);
    for (Host other : all) {
      for (Host one : side.contains(other) ? List.<Host>of() : side) {
        cluster.network().cut(one, other, millis);
        cluster.network().cut(other, one, millis);
      }
    }
  }

  /** All processes of one site die at once, and perhaps its databases too. */
  private void losePower() {
    Site site = world.oneOf(cluster.sites());
    trace("cuts the power of", site, 0);
    if (world.percent(50)) {
      site.servers().forEach(this::restart);
    }
    if (!cluster.scenario().redundantQueues() && world.percent(60)) {
      loseQueues();
      return;
    } else if (site.number == 0) {
      cluster.queues().all().forEach(Queue::crash);
      cluster.zooKeeper().restart(downtime());
    }
    cluster.nodeHosts().stream()
        .filter(host -> host.site() == site.number)
        .forEach(host -> cluster.restartNode(host, downtime()));
  }

  private Server anyHeadOrCopy() {
    Site site = world.oneOf(cluster.sites());
    return !site.heads.isEmpty() && world.percent(40)
        ? world.oneOf(site.heads)
        : world.oneOf(site.copies);
  }

  private int duration() {
    return world.between(10, isCluster ? world.oneOf(500, 3000, 9000) : world.oneOf(60, 200, 900));
  }

  private int downtime() {
    return world.percent(isCluster ? 60 : 90) ? world.between(1, 30) : duration();
  }

  private void trace(String verb, Object victim, int millis) {
    world.trace(() -> "FAULT %s %s for %d ms".formatted(verb, victim, millis));
  }
}
