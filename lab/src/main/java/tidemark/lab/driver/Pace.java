package tidemark.lab.driver;

/**
 * How a steady load is committed.
 *
 * @param rate transactions a second
 * @param tellers connections that commit them; each waits for its commit's fsync
 * @param pipeline the most that a teller takes in one round trip
 * @param width how many of them share one transaction of the source
 */
public record Pace(double rate, int tellers, int pipeline, int width) {}
