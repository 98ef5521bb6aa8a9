package tidemark.node.gate;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.log.Moment;
import tidemark.core.publish.Publisher;
import tidemark.node.cluster.Message;
import tidemark.node.config.Copy;
import tidemark.node.replica.PublishSession;
import tidemark.node.task.Signal;

/** What the gate knows of one copy. */
final class CopyState {
  enum Phase {
    AWAY,
    BUILDING,
    FOLLOWING
  }

  private final Copy copy;
  private final List<Integer> channels;
  private final Signal due = new Signal();
  private final Map<Integer, String> troubles = new TreeMap<>();

  /** For each placement, by its first channel, the count of commits that it last reported. */
  private final Map<Integer, Long> commits = new HashMap<>();

  private Publisher publisher;
  private Phase phase = Phase.AWAY;
  private String failure = "";
  private Optional<PublishSession.Checkpoint> checkpoint = Optional.empty();
  private boolean cursorsMoved;
  private volatile Moment consistent = Moment.ZERO;
  private volatile long fence;
  private volatile long contentNanos = System.nanoTime();

  CopyState(Copy copy, int allChannels) {
    this.copy = copy;
    channels = copy.shard().channels(allChannels);
    publisher = new Publisher(channels.size());
  }

  Copy copy() {
    return copy;
  }

  List<Integer> channels() {
    return channels;
  }

  /** Wakes its keeper. */
  Signal due() {
    return due;
  }

  synchronized void reached(Message.Placement placement, Message.Reached reached) {
    for (int i = 0; i < placement.channels().size(); i++) {
      publisher.hint(copy.shard().indexOf(placement.channels().get(i)), reached.reaches().get(i));
    }
    cursorsMoved |=
        !Long.valueOf(reached.commits())
            .equals(commits.put(placement.channels().get(0), reached.commits()));
    troubles.keySet().removeIf(placement.channels()::contains);
    reached.troubles().forEach(trouble -> troubles.put(trouble.channel(), trouble.reason()));
    if (publisher.isDue()) {
      due.raise();
    }
  }

  /** The server may be another than before, or have lost commits, so nothing known of it counts. */
  synchronized void connected(PublishSession.Checkpoint first) {
    publisher = new Publisher(channels.size());
    phase = Phase.FOLLOWING;
    failure = "";
    fence = 0;
    checkpointed(first);
  }

  synchronized void failed(String reason) {
    phase = Phase.AWAY;
    failure = reason;
  }

  /** From now on it holds the queues where the peer stood. */
  synchronized void building(PublishSession.Checkpoint ofPeer) {
    phase = Phase.BUILDING;
    failure = "it is being built from a peer";
    checkpoint = Optional.of(ofPeer);
    consistent = ofPeer.consistent();
    content();
  }

  synchronized boolean isPublishDue() {
    return publisher.isDue();
  }

  /** Whether a checkpoint is called for; one that has been asked for is not asked for again. */
  synchronized boolean takeCursorsMoved() {
    boolean moved = cursorsMoved;
    cursorsMoved = false;
    return moved;
  }

  synchronized void published(Moment now) {
    publisher.published(now);
    if (!consistent.covers(now)) {
      content();
    }
    consistent = now;
  }

  synchronized void checkpointed(PublishSession.Checkpoint latest) {
    published(latest.consistent());
    if (latest.totalBytes() > finishedBytes()) {
      content();
    }
    checkpoint = Optional.of(latest);
  }

  synchronized boolean mayServe(Proof proof) {
    proof.gate().ifPresent(publisher::mustReach);
    return publisher.mayServe();
  }

  /** It has got further, or has no further to get. */
  void content() {
    contentNanos = System.nanoTime();
  }

  boolean isStuckFor(Duration time) {
    return System.nanoTime() - contentNanos > time.toNanos();
  }

  boolean isAheadOf(CopyState other) {
    return !other.consistent.covers(consistent) || finishedBytes() > other.finishedBytes();
  }

  void fenced(long epoch) {
    fence = epoch;
  }

  long fence() {
    return fence;
  }

  Moment consistent() {
    return consistent;
  }

  synchronized Phase phase() {
    return phase;
  }

  synchronized String failure() {
    return failure;
  }

  synchronized Optional<PublishSession.Checkpoint> checkpoint() {
    return checkpoint;
  }

  synchronized Moment reach(int channel) {
    return publisher.hint(copy.shard().indexOf(channel));
  }

  synchronized Optional<String> trouble(int channel) {
    return Optional.ofNullable(troubles.get(channel));
  }

  /** Channels that only wait for a troubled one, for a handover or to keep in step, are not it. */
  synchronized int laggard() {
    return troubles.keySet().stream()
        .min(Comparator.comparing(channel -> reach(channel).lsn()))
        .orElse(channels.get(publisher.laggard()));
  }

  private long finishedBytes() {
    return checkpoint().map(PublishSession.Checkpoint::totalBytes).orElse(0L);
  }
}
