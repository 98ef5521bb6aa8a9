package tidemark.core.election;

/**
 * One reading of ZooKeeper's record of the leader.
 *
 * @param heartbeats changes with each heartbeat that the leader writes there
 */
public record LeaderObservation(Term term, int heartbeats) {}
