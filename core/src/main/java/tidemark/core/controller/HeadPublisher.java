package tidemark.core.controller;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import tidemark.core.Invariant;
import tidemark.core.election.HeadEpoch;
import tidemark.core.log.TimedLsn;

/**
 * Keeps one of a site's heads active, and publishes there the lowest consistent LSN of the copies
 * that it reads.
 *
 * <p>Two heads must never answer at once, or a client that moves from one to the other could see
 * the LSN go back. So activating a head first raises the fencing token on the copies, which then
 * refuse the old head. If some copy cannot be reached, the old head's lease must also expire. Only
 * then is the {@link RecoveryTarget} set, and the new head serves once it has reached that. None of
 * this is needed to resume the head that is already active, so readers do not notice a change of
 * gate.
 *
 * <p>A head whose lease has expired still answers while every copy has its token, so that readers
 * need no gate. Hence at least one of the copies that it asks must have the new token.
 */
final class HeadPublisher {
  /** Longer than a change of gate takes. */
  private static final long LEASE_NANOS = Duration.ofSeconds(3).toNanos();

  /** The lease, with room for a head's clock that runs slow. */
  private static final long LEASE_OVER_NANOS = LEASE_NANOS * 11 / 10;

  private static final long RENEW_NANOS = Duration.ofMillis(250).toNanos();

  private static final String ENDLESS_LEASE =
      "the site's earlier head %1$s may still answer from a copy that the gate cannot reach; let"
          + " the gate reach that head, or shut it down and run on the new one: UPDATE"
          + " tidemark_data.head SET shut_down = '%1$s'";

  /**
   * A session goes through these in order, and a resumed head skips to the last. A failure leads
   * back to the first.
   */
  private enum Phase {
    DISCONNECTED,
    CONNECTING,
    AWAITING_OLD_HEAD,
    /** The same wait, if it may be long. The head gets its tables, so that it denies none. */
    AWAITING_ALL_FENCES,
    CATCHING_UP,
    ACTIVE
  }

  private final ClusterState cluster;
  private final SiteState site;
  private final SpareHeads spares;
  private final HeadCommitTimes commitTimes;
  private Phase phase = Phase.DISCONNECTED;

  /** The action that has yet to be answered. */
  private Optional<HeadAction> underWay = Optional.empty();

  private long startedNanos;
  private long ticketAtStart;

  /** A spare that is to take over because it is faster. */
  private OptionalInt successor = OptionalInt.empty();

  /** The head that the latest session was for; empty before the first. */
  private OptionalInt head = OptionalInt.empty();

  private String failure = "";
  private long recordedEpoch;

  /** No lease that this or an earlier gate has granted runs from a later time. */
  private long leasedNanos;

  /** When the last renewal ended. From its start, a slow head would have time for nothing else. */
  private long renewedNanos;

  /** The old head, for as long as it has not been told to stand by. */
  private Optional<HeadEvent.FormerHead> former = Optional.empty();

  /** Whether another head may hold a lease that ends. It need not be in the file any longer. */
  private boolean afterTimedLease;

  /** What the head was last told in this session: to serve, or to refuse. */
  private Optional<Boolean> serving = Optional.empty();

  /** Present from the answer to {@link HeadAction.Connect} until the session fails. */
  private Optional<ActiveHead> session = Optional.empty();

  /** Present while {@code CATCHING_UP}. */
  private Optional<RecoveryTarget> recovery = Optional.empty();

  HeadPublisher(ClusterState cluster, SiteState site, long nowNanos) {
    this.cluster = cluster;
    this.site = site;
    commitTimes = new HeadCommitTimes(site.spec().heads(), nowNanos);
    spares = new SpareHeads(site, commitTimes, nowNanos);
    leasedNanos = cluster.leadership().leaderAtNanos();
  }

  void review(Step step) {
    if (isPublishing()) {
      session.orElseThrow().review(step);
    }
    recovery.ifPresent(target -> target.review(site.publishedAtMostAsReviewed()));
    if (phase == Phase.ACTIVE && successor.isEmpty()) {
      successor = commitTimes.review(head.getAsInt(), step.now());
    }
    spares.advance(step);
    advance(step);
  }

  void copyChanged(CopyState copy, Step step) {
    if (isPublishing()) {
      session.orElseThrow().chooseCopy(copy.shard().number(), step);
    }
    if (phase != Phase.DISCONNECTED) {
      advance(step);
    }
  }

  void handle(SpareHeadEvent event, Step step) {
    spares.handle(event, step);
    advance(step);
  }

  void handle(HeadEvent event, Step step) {
    if (event instanceof HeadEvent.ProbeConnected probe) {
      sessionWith(probe.token()).ifPresent(active -> active.probeConnected(probe.copy(), step));
    } else if (event instanceof HeadEvent.ProbeEnded probe) {
      sessionWith(probe.token())
          .ifPresent(active -> active.probeEnded(probe.copy(), probe.answered(), step));
      copyChanged(cluster.copy(probe.copy()), step);
    } else if (event instanceof HeadEvent.FormerHeadStopped stopped) {
      if (sessionWith(stopped.token()).isPresent()) {
        former = Optional.empty();
        failure = "";
      }
    } else {
      Invariant.check(underWay.isPresent(), "%s answers no action", event);
      HeadAction action = underWay.get();
      underWay = Optional.empty();
      answered(action, event, step);
      advance(step);
    }
  }

  ClusterSnapshot.Heads snapshot(long nowNanos) {
    boolean active = phase != Phase.DISCONNECTED && phase != Phase.CONNECTING;
    return new ClusterSnapshot.Heads(
        active ? head : OptionalInt.empty(),
        failure,
        spares.snapshot(),
        session.map(it -> it.unreachedCopies(nowNanos)).orElse(List.of()),
        session.map(ActiveHead::changeHeldNanos).orElse(OptionalLong.empty()));
  }

  private void answered(HeadAction action, HeadEvent answer, Step step) {
    if (action instanceof HeadAction.Publish || action instanceof HeadAction.Serve) {
      commitTimes.committed(head.getAsInt(), step.since(startedNanos));
    }
    if (answer instanceof HeadEvent.Failed failed) {
      if (successor.isEmpty()) {
        head.ifPresent(commitTimes::sessionFailed);
      }
      phase = Phase.DISCONNECTED;
      failure = failed.reason();
      session = Optional.empty();
      recovery = Optional.empty();
      site.closed();
    } else if (answer instanceof HeadEvent.RecordRead recorded) {
      // A new gate starts with the head that readers are on; after a failure, it tries the next.
      int next =
          successor.orElse(
              (head.isPresent() ? head.getAsInt() + 1 : recorded.head()) % site.spec().heads());
      successor = OptionalInt.empty();
      head = OptionalInt.of(next);
      recordedEpoch = recorded.epoch();
      spares.setActive(next);
      start(new HeadAction.Connect(site.name(), next, recordedEpoch), step);
    } else if (answer instanceof HeadEvent.Connected connected) {
      session = Optional.of(new ActiveHead(cluster, site, spares, connected, step.now()));
      if (connected.resumedAt().isPresent()) {
        begin(Phase.ACTIVE, recordedEpoch, connected.resumedAt().get(), step);
      } else {
        start(new HeadAction.Activate(site.name(), head.getAsInt(), connected.token()), step);
      }
    } else if (answer instanceof HeadEvent.Activated activated) {
      former = activated.former();
      afterTimedLease = activated.afterTimedLease() || site.spec().heads() > 1;
      begin(Phase.AWAITING_OLD_HEAD, session.orElseThrow().token(), activated.consistent(), step);
    } else if (action instanceof HeadAction.Serve) {
      renewedNanos = step.now();
      site.opened();
      site.headServedAfter(ticketAtStart);
    } else if (action instanceof HeadAction.Refuse) {
      renewedNanos = step.now();
      site.closed();
    } else {
      session.orElseThrow().answered(action, answer, step).ifPresent(next -> start(next, step));
    }
  }

  private void begin(Phase first, long epoch, TimedLsn consistent, Step step) {
    phase = first;
    failure = "";
    serving = Optional.empty();
    site.setHeadEpoch(epoch);
    site.setSchemaChangeOnHead(session.orElseThrow().schemaSince().min(consistent.lsn()));
    site.published(consistent, step);
    session.orElseThrow().review(step);
    spares.advance(step);
    start(new HeadAction.StartProbes(site.name(), session.orElseThrow().token()), step);
  }

  /** Starts the most urgent action, if the session is free. */
  private void advance(Step step) {
    if (underWay.isPresent()) {
      return;
    }
    if (phase == Phase.DISCONNECTED) {
      phase = Phase.CONNECTING;
      start(new HeadAction.ReadRecord(site.name()), step);
      return;
    }
    if (successor.isPresent()) {
      start(new HeadAction.Abandon(site.name(), "a spare head commits far faster"), step);
      return;
    }
    if (site.copies().stream().anyMatch(this::hasEpochFromLostRecord)) {
      start(new HeadAction.Abandon(site.name(), "a copy has a later epoch than ZooKeeper"), step);
      return;
    }
    ActiveHead active = session.orElseThrow();
    boolean awaiting = phase == Phase.AWAITING_OLD_HEAD || phase == Phase.AWAITING_ALL_FENCES;
    if (awaiting && hasOldHeadStopped(step)) {
      phase = Phase.CATCHING_UP;
      failure = "";
      recovery = Optional.of(new RecoveryTarget(cluster, site));
      active.review(step);
    } else if (phase == Phase.AWAITING_OLD_HEAD && step.since(leasedNanos) >= LEASE_OVER_NANOS) {
      phase = Phase.AWAITING_ALL_FENCES;
      failure = former.map(it -> ENDLESS_LEASE.formatted(it.location())).orElse("");
      active.review(step);
    }
    if (phase == Phase.CATCHING_UP
        && hasRecovered(recovery.orElseThrow(), active.applied())
        && !site.readsCopyThatAwaitsItsFence()) {
      phase = Phase.ACTIVE;
      recovery = Optional.empty();
    }
    if (isPublishing()) {
      active
          .redirectReaders(step)
          .or(() -> phase == Phase.ACTIVE ? serveOrRefuse(step) : Optional.empty())
          .or(() -> active.publish(step))
          .ifPresent(action -> start(action, step));
    }
  }

  /**
   * A ZooKeeper that was restored gives out its epochs again. The head that has had such an epoch
   * would neither be fenced nor stand by, so each session takes the next until it is past them.
   */
  private boolean hasEpochFromLostRecord(CopyState copy) {
    long firstUnused =
        site.headEpoch() + (site.headEpoch() == session.orElseThrow().token() ? 0 : 1);
    return copy.inheritedFence() != 0 && HeadEpoch.isAtLeast(copy.inheritedFence(), firstUnused);
  }

  private boolean hasOldHeadStopped(Step step) {
    if (former.isEmpty() && !afterTimedLease) {
      return true;
    }
    boolean hasLostItsLease =
        step.since(leasedNanos) >= LEASE_OVER_NANOS
            && site.copies().stream()
                .filter(this::isWitnessOfOldHead)
                .anyMatch(this::refusesOldHead);
    return hasLostItsLease
        || (former.map(HeadEvent.FormerHead::canBeFenced).orElse(true)
            && site.copies().stream().allMatch(this::refusesOldHead));
  }

  private boolean isWitnessOfOldHead(CopyState copy) {
    return former.map(old -> old.witnesses().contains(copy.name())).orElse(true);
  }

  private boolean refusesOldHead(CopyState copy) {
    return copy.fence() >= site.headEpoch()
        && former
            .map(old -> old.servers().get(copy.name()))
            .map(copy.fencedServer()::equals)
            .orElse(true);
  }

  private boolean hasRecovered(RecoveryTarget target, TimedLsn applied) {
    target.applied(applied);
    return target.isReachedBy(site.consistent());
  }

  /**
   * A gate that is cut off together with its head keeps running, but the leases that it grants
   * expire.
   */
  private Optional<HeadAction> serveOrRefuse(Step step) {
    boolean serve = !site.readsCopyWithOtherSchema();
    if (serving.equals(Optional.of(serve)) && step.since(renewedNanos) < RENEW_NANOS) {
      return Optional.empty();
    }
    if (serving.isEmpty()) {
      step.log(
          "site %s is consistent and open for reading: head %s, at %s",
          site.name(), head.getAsInt(), site.consistent());
    }
    serving = Optional.of(serve);
    if (!serve) {
      return Optional.of(new HeadAction.Refuse(site.name()));
    }
    leasedNanos = cluster.leadership().leaderAtNanos();
    return Optional.of(
        new HeadAction.Serve(
            site.name(),
            site.spec().heads() > 1
                ? OptionalLong.of(leasedNanos + LEASE_NANOS)
                : OptionalLong.empty()));
  }

  private void start(HeadAction action, Step step) {
    underWay = Optional.of(action);
    startedNanos = step.now();
    ticketAtStart = cluster.leadership().lastTicket();
    step.add(action);
  }

  private boolean isPublishing() {
    return phase == Phase.AWAITING_ALL_FENCES
        || phase == Phase.CATCHING_UP
        || phase == Phase.ACTIVE;
  }

  private Optional<ActiveHead> sessionWith(long token) {
    return session.filter(active -> active.token() == token);
  }
}
