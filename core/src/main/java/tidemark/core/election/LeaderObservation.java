package tidemark.core.election;

import java.util.List;

/**
 * One reading of ZooKeeper's record of the leader.
 *
 * @param heartbeats changes with each heartbeat that the leader writes there
 * @param candidates those of the leader's file, if it relies on its {@link LeaderLease}; else none
 */
public record LeaderObservation(Term term, int heartbeats, List<String> candidates) {
  public LeaderObservation(Term term, int heartbeats) {
    this(term, heartbeats, List.of());
  }
}
