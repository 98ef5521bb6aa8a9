package tidemark.lab.driver;

import java.util.List;

/** Is told of a source's commits by one thread, in the order of the WAL. */
public interface CommitOrder {
  /** Tellers' transactions count from 1, and batches from -1 downward. */
  void committed(long commitLsn, List<Integer> numbers);

  /** Every commit at or below the LSN has been reported. */
  void knownThrough(long lsn);
}
