package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.controller.CatalogVersion;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueuesId;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;

/** A head, after {@code head.sql} and {@code HeadSession}. All its commits are synchronous. */
final class HeadServer extends Server {
  /**
   * What is on its disk.
   *
   * @param epoch of its last activation
   * @param gateToken of the last session that resumed or activated it
   * @param queues the id of the queues whose gates gave out these two
   * @param read for each shard, the copy that its foreign server points at
   */
  private record State(
      TimedLsn consistent,
      long epoch,
      long gateToken,
      long queues,
      List<CopyServer> read,
      Lsn catalogSince,
      Catalog catalog) {}

  /** The row of the unlogged table {@code tidemark.serving}, by the world's clock. */
  private record Lease(int starts, long until) {}

  private final Site site;
  private final State installed;
  private final List<State> backups = new ArrayList<>();
  private State state;
  private Optional<Lease> lease = Optional.empty();
  private final List<Connection> gateSessions = new ArrayList<>();
  private boolean original = true;
  private long revision;

  HeadServer(Cluster cluster, Host host, Site site) {
    super(cluster.world(), host);
    this.site = site;
    List<CopyServer> first =
        IntStream.range(0, site.shards()).mapToObj(shard -> site.copiesOf(shard).get(0)).toList();
    installed =
        new State(TimedLsn.ZERO, 0, 0, 0, first, Lsn.ZERO, cluster.workload().schema().first());
    state = installed;
  }

  Optional<TimedLsn> resume(long recordedEpoch, long token) {
    if (state.gateToken() >= token
        || state.epoch() != recordedEpoch
        || recordedEpoch == 0
        || lease.filter(it -> it.starts() == starts()).isEmpty()) {
      return Optional.empty();
    }
    world.reach(Rare.HEAD_RESUMED);
    setTokens(state.epoch(), token);
    return Optional.of(consistent());
  }

  TimedLsn activate(long epoch) {
    require(state.gateToken() < epoch, "another gate has taken this head over");
    setTokens(epoch, epoch);
    lease = Optional.empty();
    return consistent();
  }

  void takeEpoch(long token, long epoch) {
    requireToken(token);
    setTokens(epoch, token);
  }

  void standBy(long activeEpoch) {
    lease = state.epoch() < activeEpoch ? Optional.empty() : lease;
  }

  void serve(long token, long until) {
    requireToken(token);
    lease = Optional.of(new Lease(starts(), until));
    revision++;
  }

  TimedLsn publish(long token, TimedLsn lsn) {
    requireToken(token);
    TimedLsn next = CopyServer.greatest(consistent(), lsn);
    set(
        new State(
            next,
            epoch(),
            token,
            state.queues(),
            state.read(),
            state.catalogSince(),
            state.catalog()));
    return next;
  }

  void readFrom(long token, CopyServer copy) {
    requireToken(token);
    List<CopyServer> read = new ArrayList<>(state.read());
    world.reachIf(!copy.equals(read.set(copy.shard.number(), copy)), Rare.READS_MOVED);
    set(
        new State(
            consistent(),
            epoch(),
            token,
            state.queues(),
            read,
            state.catalogSince(),
            state.catalog()));
  }

  void follow(CatalogVersion target) {
    if (!state.catalogSince().covers(target.since())) {
      set(
          new State(
              consistent(),
              epoch(),
              state.gateToken(),
              state.queues(),
              state.read(),
              target.since(),
              target.catalog()));
    }
  }

  /** New queues begin the fencing tokens again, unless they are those of a replan. */
  void adopt(Queues queues) {
    if (!belongsTo(queues)) {
      lease = Optional.empty();
      set(
          new State(
              consistent(),
              0,
              0,
              queues.id(),
              state.read(),
              state.catalogSince(),
              state.catalog()));
    }
  }

  boolean belongsTo(Queues queues) {
    return QueuesId.lineage(state.queues()) == QueuesId.lineage(queues.id());
  }

  void gateConnected(Connection session) {
    adopt(session.queues);
    gateSessions.add(session);
  }

  /** It has restarted a while ago, and no gate has come. */
  boolean isUnattended() {
    return epoch() > 0
        && world.now() - upAt() > 1000
        && lease.filter(it -> it.starts() == starts()).isEmpty()
        && gateSessions.stream().noneMatch(Node::isAlive);
  }

  @Override
  void restart(int downMillis) {
    super.restart(downMillis);
    gateSessions.clear();
  }

  boolean isOriginal() {
    return original;
  }

  long gateToken() {
    return state.gateToken();
  }

  void backUp() {
    backups.add(state);
  }

  void restartWithOldDisk(int downMillis) {
    set(world.oneOf(backups));
    original = false;
    restart(downMillis);
  }

  /** Returns how to go back to what is on its disk now. Later backups are then gone. */
  Runnable keepImage() {
    State image = state;
    return () -> {
      backups.clear();
      backups.add(image);
      restartWithOldDisk(1);
    };
  }

  /** The gate installs it again when it next connects. */
  void restartWithEmptyDisk(int downMillis) {
    set(installed);
    original = false;
    restart(downMillis);
  }

  /** {@code tidemark.guard()}. */
  boolean holdsLease() {
    return lease.filter(it -> it.starts() == starts() && it.until() > world.now()).isPresent();
  }

  /** {@code tidemark.is_vouched_for()}. */
  private boolean isVouchedFor() {
    return lease.filter(it -> it.starts() == starts() && it.until() > Long.MIN_VALUE).isPresent()
        && site.copies.stream().allMatch(copy -> copy.vouchesFor(epoch()));
  }

  /** The copies that would now answer a query through this head. One may need only one shard. */
  List<CopyServer> answeringCopies() {
    return !(holdsLease() || isVouchedFor())
        ? List.of()
        : state.read().stream()
            .filter(copy -> copy.servesHead(consistent().lsn(), epoch()))
            .toList();
  }

  TimedLsn consistent() {
    return state.consistent();
  }

  long epoch() {
    return state.epoch();
  }

  List<CopyServer> read() {
    return state.read();
  }

  Lsn catalogSince() {
    return state.catalogSince();
  }

  Catalog catalog() {
    return state.catalog();
  }

  long revision() {
    return revision;
  }

  private void requireToken(long token) {
    world.reachIf(state.gateToken() > token, Rare.ZOMBIE_GATE_REFUSED_BY_HEAD);
    require(state.gateToken() == token, "another gate has taken this head over");
  }

  private void setTokens(long epoch, long token) {
    set(
        new State(
            consistent(),
            epoch,
            token,
            state.queues(),
            state.read(),
            state.catalogSince(),
            state.catalog()));
  }

  private void set(State next) {
    state = next;
    revision++;
  }
}
