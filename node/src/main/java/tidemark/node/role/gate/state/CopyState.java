package tidemark.node.role.gate.state;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tidemark.core.controller.Assignment;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.gate.CopyPhase;
import tidemark.core.gate.CopyReport;
import tidemark.core.gate.CopyReport.Symptom;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;
import tidemark.core.publish.Publisher;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.node.base.config.Copy;
import tidemark.node.base.task.Signal;
import tidemark.node.io.cluster.SyncProgress;
import tidemark.node.io.replica.head.SchemaMarker;

/** What the gate knows of one copy. */
public final class CopyState {
  /** How long a copy that is away is waited for as a peer, to spare the source. */
  private static final long PEER_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** How far a copy is that the gate is connected to, with the marker of its schema there. */
  public record Applied(TimedLsn consistent, Lsn floor, SchemaMarker marker) {}

  private final Copy copy;
  private final List<Integer> channels;
  private final ProgressWatchdog watchdog;
  private final Signal due = new Signal();
  private final Map<Integer, ChannelProblem> troubles = new TreeMap<>();

  /** For each assignment, by its first channel, the count of commits that it last reported. */
  private final Map<Integer, Long> commits = new HashMap<>();

  private Publisher publisher;
  private CopyPhase phase = CopyPhase.AWAY;
  private String failure = "";
  private Optional<Checkpoint> checkpoint = Optional.empty();
  private Optional<SchemaMarker> schemaMarker = Optional.empty();

  /** For each of its channels, a frame below which the queue is known to have been trimmed. */
  private List<Long> firstFrames = List.of();

  private boolean cursorsMoved;
  private boolean empty;

  /** Whether a builder is at work on it. */
  private boolean claimed;

  /**
   * Counts its builds, so that a publisher can tell that what it has seen is from before the last
   * one.
   */
  private int builds;

  private Optional<SyncProgress> progress = Optional.empty();
  private String whyNotBuilt = "";
  private long awayNanos = System.nanoTime();
  private volatile Lsn floor = Lsn.ZERO;
  private volatile TimedLsn consistent = TimedLsn.ZERO;
  private volatile long fence;
  private volatile List<QuarantinedRelation> quarantined = List.of();

  CopyState(Copy copy, int allChannels) {
    this.copy = copy;
    channels = copy.shard().channels(allChannels);
    publisher = new Publisher(channels.size());
    watchdog = new ProgressWatchdog(channels.size());
  }

  public Copy copy() {
    return copy;
  }

  public List<Integer> channels() {
    return channels;
  }

  public ProgressWatchdog watchdog() {
    return watchdog;
  }

  /** Wakes its publisher. */
  public Signal due() {
    return due;
  }

  synchronized void reached(Assignment placement, AssignmentProgress reached) {
    for (int i = 0; i < placement.channels().size(); i++) {
      publisher.hint(copy.shard().indexOf(placement.channels().get(i)), reached.resolved().get(i));
    }
    cursorsMoved |=
        !Long.valueOf(reached.commits())
            .equals(commits.put(placement.channels().get(0), reached.commits()));
    troubles.keySet().removeIf(placement.channels()::contains);
    reached.problems().forEach(trouble -> troubles.put(trouble.channel(), trouble));
    if (publisher.isDue()) {
      due.raise();
    }
  }

  /**
   * The server may have been replaced, or have lost commits, so all that was known of it is
   * discarded.
   */
  public synchronized void connected(int builds, Checkpoint first, Lsn floor) throws IOException {
    requireSame(builds);
    publisher = new Publisher(channels.size());
    phase = CopyPhase.FOLLOWING;
    failure = "";
    fence = 0;
    empty = false;
    this.floor = floor;
    checkpointed(first);
  }

  public synchronized void failed(String reason) {
    if (!claimed) {
      awayNanos = phase == CopyPhase.AWAY ? awayNanos : System.nanoTime();
      phase = CopyPhase.AWAY;
      failure = empty && !whyNotBuilt.isEmpty() ? whyNotBuilt : reason;
    }
  }

  public synchronized void foundEmpty(int builds) {
    empty |= builds == this.builds;
  }

  /** Whether its database answers, but holds nothing that the queues could add to. */
  public synchronized boolean isEmpty() {
    return empty;
  }

  public synchronized boolean hasTrouble() {
    return !troubles.isEmpty();
  }

  /** This stays true through a failed build and a reconnect, unlike all else that is known. */
  public synchronized void trimmedBelow(List<Long> frames) {
    firstFrames = frames;
  }

  /** From now on, what its publisher and its workers have seen of it is ignored. */
  public synchronized void beginBuilding() {
    claimed = true;
    empty = false;
    builds++;
    phase = CopyPhase.BUILDING;
    failure = "it is being built";
    watchdog.recordProgress();
  }

  /** While it is being built, it holds the queues here. */
  public synchronized void hold(Checkpoint start) {
    checkpoint = Optional.of(start);
    consistent = start.consistent();
  }

  public synchronized void building(String from, SyncProgress now) {
    if (claimed) {
      failure = "it is being built from " + from + ": " + now;
      progress = Optional.of(now);
    }
  }

  public synchronized Optional<SyncProgress> progress() {
    return progress;
  }

  public synchronized void endBuilding(boolean built) {
    claimed = false;
    progress = Optional.empty();
    whyNotBuilt = "";
    troubles.clear();
    watchdog.recordProgress();
    if (!built) {
      failed("it could not be built");
    }
    notifyAll();
  }

  public synchronized void notBuilt(String reason) {
    whyNotBuilt = "it cannot be built: " + reason;
  }

  /** Returns the number of builds so far. */
  public synchronized int awaitNotBuilding() throws InterruptedException {
    while (claimed) {
      wait();
    }
    return builds;
  }

  public synchronized void requireSame(int builds) throws IOException {
    if (builds != this.builds) {
      throw new IOException("it is being built anew");
    }
  }

  /** What {@link tidemark.core.gate.RecoveryPolicy} needs to know, all as of one instant. */
  synchronized CopyReport report(Lsn siteFloor, Duration giveUp, boolean promoted) {
    boolean awaitsRow =
        hasTrouble()
            && troubles.values().stream()
                .allMatch(trouble -> trouble.kind() == ChannelProblem.Kind.AWAITS_HANDOVER);
    Set<Symptom> symptoms = EnumSet.noneOf(Symptom.class);
    for (Symptom symptom : Symptom.values()) {
      boolean present =
          switch (symptom) {
            case EMPTY -> empty;
            case FRAMES_TRIMMED -> checkpoint.filter(this::isTrimmed).isPresent();
            case AWAITS_ROW -> awaitsRow;
            case AWAITS_ROW_BELOW_FLOOR ->
                awaitsRow
                    && troubles.keySet().stream().anyMatch(c -> !reach(c).lsn().covers(siteFloor));
            case RECENTLY_AWAY ->
                phase == CopyPhase.AWAY && System.nanoTime() - awayNanos < PEER_TIMEOUT_NANOS;
            case STALLED -> watchdog.isStuckFor(giveUp);
            case ABANDONED -> watchdog.isAbandoned();
            case PROMOTED -> promoted;
          };
      if (present) {
        symptoms.add(symptom);
      }
    }
    return new CopyReport(
        copy.name(), copy.site(), copy.shard(), phase, consistent.lsn(), finishedBytes(), symptoms);
  }

  private boolean isTrimmed(Checkpoint cursors) {
    return IntStream.range(0, firstFrames.size())
        .anyMatch(i -> cursors.frames().get(i) < firstFrames.get(i));
  }

  /** The copy has no state from before this LSN. */
  Lsn floor() {
    return floor;
  }

  public synchronized PublishProposal proposal() {
    return publisher.propose(channels::get);
  }

  public synchronized boolean isPublishDue() {
    return publisher.isDue();
  }

  /** Whether a checkpoint is called for; one that has been asked for is not asked for again. */
  public synchronized boolean takeCursorsMoved() {
    boolean moved = cursorsMoved;
    cursorsMoved = false;
    return moved;
  }

  public synchronized void published(TimedLsn now) {
    if (phase == CopyPhase.BUILDING) {
      return;
    }
    publisher.published(now);
    if (!consistent.covers(now)) {
      watchdog.recordProgress();
    }
    consistent = now;
  }

  private void checkpointed(Checkpoint latest) {
    if (phase == CopyPhase.BUILDING) {
      return;
    }
    published(latest.consistent());
    checkpoint = Optional.of(latest);
  }

  public synchronized void tookFrames(Checkpoint latest, IntFunction<DurableWatermark> tails) {
    if (phase != CopyPhase.BUILDING && latest.totalBytes() > finishedBytes()) {
      List<Long> before = checkpoint.orElseThrow().bytes();
      List<Long> after = latest.bytes();
      watchdog.tookFrames(
          i ->
              after.get(i) > before.get(i) || after.get(i) >= tails.apply(channels.get(i)).bytes());
    }
    checkpointed(latest);
  }

  public synchronized boolean hasReached(Optional<TimedLsn> proof) {
    proof.ifPresent(publisher::mustReach);
    return publisher.mayServe();
  }

  /** The tables and parents that this copy has closed by itself, now or lately. */
  public List<QuarantinedRelation> quarantined() {
    return quarantined;
  }

  public void setQuarantined(List<QuarantinedRelation> now) {
    quarantined = now;
  }

  public synchronized void setSchemaMarker(SchemaMarker marker) {
    schemaMarker = Optional.of(marker);
  }

  /** Empty unless it is behind a head, and following. */
  public synchronized Optional<Applied> applied() {
    return schemaMarker
        .filter(unused -> phase == CopyPhase.FOLLOWING)
        .map(marker -> new Applied(consistent, floor, marker));
  }

  public void fenced(long epoch) {
    fence = epoch;
  }

  public long fence() {
    return fence;
  }

  /**
   * How far all its channels are durably applied. Its site may publish less: behind a head, or
   * while it waits for closed tables.
   */
  public TimedLsn consistent() {
    return consistent;
  }

  /**
   * Its consistent LSN while the gate is connected to it, and otherwise zero: a server that is down
   * may return with less, and one that is being built does not yet hold the LSN at which the queues
   * are kept for it.
   */
  synchronized TimedLsn confirmed() {
    return phase == CopyPhase.FOLLOWING ? consistent : TimedLsn.ZERO;
  }

  /** Nothing is known of a copy that is down, or whose build has not yet chosen where to start. */
  synchronized boolean isKnownToBeBelow(Lsn lsn) {
    return phase != CopyPhase.AWAY
        && !consistent.equals(TimedLsn.ZERO)
        && !consistent.lsn().covers(lsn);
  }

  public synchronized CopyPhase phase() {
    return phase;
  }

  public synchronized String failure() {
    return failure;
  }

  public synchronized Optional<Checkpoint> checkpoint() {
    return checkpoint;
  }

  public synchronized TimedLsn reach(int channel) {
    return publisher.hint(copy.shard().indexOf(channel));
  }

  public synchronized Optional<ChannelProblem> trouble(int channel) {
    return Optional.ofNullable(troubles.get(channel));
  }

  /**
   * The channel that holds the copy back. One that reports a problem counts before one that is
   * further behind, since the latter may only be waiting for it, for a moved row or because of
   * in-step mode.
   */
  public synchronized int laggard() {
    return troubles.keySet().stream()
        .min(Comparator.comparing(channel -> reach(channel).lsn()))
        .orElse(channels.get(publisher.laggard()));
  }

  private long finishedBytes() {
    return checkpoint().map(Checkpoint::totalBytes).orElse(0L);
  }
}
