package tidemark.core.election;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a leader can prove about its own term, from the heartbeats that were acknowledged. Each
 * counts from the time when it was sent, so the proof also holds for a process that was frozen.
 */
public final class LeaderLease {
  private final Term term;
  private final long predecessorsAssuredNanos;

  /** For each other candidate, when the last heartbeat that it has acknowledged was sent. */
  private final Map<String, Long> acknowledgedNanos = new HashMap<>();

  /** When the last heartbeat that ZooKeeper has accepted was sent. */
  private long zooKeeperNanos;

  private boolean over;

  LeaderLease(Term term, List<String> rivals, long predecessorsAssuredNanos) {
    this.term = term;
    this.predecessorsAssuredNanos = predecessorsAssuredNanos;
    zooKeeperNanos = predecessorsAssuredNanos;
    rivals.forEach(rival -> acknowledgedNanos.put(rival, predecessorsAssuredNanos));
  }

  public Term term() {
    return term;
  }

  /** ZooKeeper has accepted a heartbeat, which it does only during the term. */
  public void zooKeeperAccepted(long sentNanos) {
    zooKeeperNanos = sentNanos;
  }

  /**
   * Another candidate has answered a direct heartbeat. A later term ends this one. A candidate that
   * has restarted, and not yet read ZooKeeper, proves nothing: it may have led in the meantime.
   */
  public void rivalAnswered(String rival, int latestTerm, long sentNanos) {
    if (latestTerm > term.number()) {
      end();
    } else if (latestTerm != Candidate.NO_TERM) {
      acknowledgedNanos.put(rival, sentNanos);
    }
  }

  /** The leader resigns, or has learned that it was replaced. */
  public void end() {
    over = true;
  }

  public boolean isOver() {
    return over;
  }

  /**
   * The latest time at which this node was certainly the leader: it then sent a heartbeat that
   * ZooKeeper accepted, or one that every other candidate acknowledged. So any successor knows that
   * this node was alive until then.
   */
  public long assuredNanos(long nowNanos) {
    long byRivals = nowNanos;
    for (long sentNanos : acknowledgedNanos.values()) {
      byRivals = sentNanos - byRivals < 0 ? sentNanos : byRivals;
    }
    return !over && byRivals - zooKeeperNanos > 0 ? byRivals : zooKeeperNanos;
  }

  /** No earlier leader's {@link #assuredNanos} can ever pass this time. */
  public long predecessorsAssuredNanos() {
    return predecessorsAssuredNanos;
  }

  /**
   * Whether the term lasts, and no successor had begun at the given time: a later heartbeat was
   * acknowledged by ZooKeeper or by every other candidate. The only candidate needs no heartbeat.
   */
  public boolean isProvenAfter(long nanos) {
    return !over
        && (zooKeeperNanos - nanos > 0
            || acknowledgedNanos.values().stream().allMatch(sentNanos -> sentNanos - nanos > 0));
  }
}
