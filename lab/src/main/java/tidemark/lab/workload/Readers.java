package tidemark.lab.workload;

import java.util.Map;

/**
 * Who reads the replica while a workload runs.
 *
 * @param connections readers of everything but whole tables, which have a connection to themselves
 * @param perSecond reads a second, over all of those connections
 * @param mix the weight of each kind of read; for whole tables, only whether it is above zero
 * @param repeatableRead the share of reads made as a transaction of several statements
 * @param scanTime the share of the time for which a whole-table read may be running
 */
public record Readers(
    int connections,
    double perSecond,
    Map<ReadKind, Double> mix,
    double repeatableRead,
    double scanTime) {

  public static final Readers DEFAULT =
      new Readers(
          4,
          200,
          Map.of(
              ReadKind.HOT, 3.0,
              ReadKind.RECENT, 3.0,
              ReadKind.ABSENT, 1.0,
              ReadKind.RANGE, 1.0,
              ReadKind.CROSS_TABLE, 2.0,
              ReadKind.WHOLE_TABLE, 1.0),
          0.2,
          0.1);

  public double weight(ReadKind kind) {
    return mix.getOrDefault(kind, 0.0);
  }

  /** The same reads, from another number of connections and at another rate. */
  public Readers paced(int otherConnections, double otherPerSecond) {
    return new Readers(otherConnections, otherPerSecond, mix, repeatableRead, scanTime);
  }
}
