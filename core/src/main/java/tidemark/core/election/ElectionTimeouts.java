package tidemark.core.election;

import java.time.Duration;

/**
 * The timing of an election. All candidates of one election should use the same.
 *
 * @param poll how often a candidate reads ZooKeeper's record
 * @param zooKeeperHeartbeat how often the leader writes a heartbeat to ZooKeeper
 * @param directHeartbeat how often the leader sends a heartbeat to each other candidate
 * @param silence how long both kinds of heartbeat must have stopped before a candidate takes over
 * @param stall a longer gap between two polls means that the candidate, or ZooKeeper, was stalled
 * @param graceAfterStall after such a gap, how long the leader gets to send another heartbeat
 * @param withoutZooKeeper a leader that has lost ZooKeeper for this long, while another candidate
 *     has not, is replaced although it is alive, because it cannot do all its work
 */
public record ElectionTimeouts(
    Duration poll,
    Duration zooKeeperHeartbeat,
    Duration directHeartbeat,
    Duration silence,
    Duration stall,
    Duration graceAfterStall,
    Duration withoutZooKeeper) {
  public static final ElectionTimeouts DEFAULT =
      new ElectionTimeouts(
          Duration.ofMillis(50),
          Duration.ofMillis(200),
          Duration.ofMillis(100),
          Duration.ofSeconds(1),
          Duration.ofMillis(500),
          Duration.ofMillis(400),
          Duration.ofSeconds(15));
}
