package tidemark.core.election;

/**
 * One node's period as the leader.
 *
 * @param leader the node's name; empty while no one leads
 * @param number the version of ZooKeeper's record, which every change of leader raises
 */
public record Term(String leader, int number) {}
