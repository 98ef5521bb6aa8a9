package tidemark.lab.checker;

import java.util.List;
import java.util.random.RandomGenerator;
import tidemark.core.log.Lsn;
import tidemark.lab.workload.ReadKind;

/** Knows which reads are worth making, and their right answers. Called from many threads. */
public interface ReadOracle {
  /**
   * Picks one read of a kind.
   *
   * @param near the replica's latest known LSN, around which a fault is most likely to show
   */
  Read choose(ReadKind kind, Lsn near, RandomGenerator random);

  /** Reads that between them cover every row of every table. They may run in parallel. */
  List<Read> everything();

  /** A cheap query, as in {@link Read#queries}, that fetches a row of a replicated table. */
  String probe();

  /**
   * Such a query for every table, if the time in which any one refuses reads is to count as lag.
   */
  default List<String> tableProbes() {
    return List.of();
  }

  /** Those of the {@link #tableProbes} whose tables have a schema change above this LSN. */
  default List<String> probesOfChangingTables(Lsn lsn) {
    return List.of();
  }

  /**
   * False if the replica's LSN is only an approximation, which may move backward without any harm.
   */
  default boolean trustsLsn() {
    return true;
  }
}
