package tidemark.core.replan;

import java.util.Optional;
import tidemark.core.log.Lsn;

/**
 * How far a copy has come, as its own tables show it.
 *
 * @param durable all its channels have durably applied this much
 * @param taken none has taken a commit above this. It is empty while one is amid a commit.
 * @param earlyWrites counts what is left to revoke of transactions that have not committed
 */
public record CopyStanding(
    String name, String site, int shard, Lsn durable, Optional<Lsn> taken, long earlyWrites) {

  /** Whether it has every commit up to the LSN, and nothing of a later one. */
  public boolean isExactlyAt(Lsn lsn) {
    return durable.equals(lsn) && taken.filter(lsn::covers).isPresent();
  }
}
