package tidemark.core.keeper;

import java.util.List;
import tidemark.core.log.Lsn;

/**
 * What a keeper has.
 *
 * @param name its name in {@code synchronous_standby_names}
 * @param end it has confirmed nothing beyond this, if it is {@code current}
 * @param readings oldest first
 * @param current whether its disk is known to be neither old nor empty, or it has since caught up
 *     with a run that capture has accepted
 * @param fenced whether it will never confirm anything again
 * @param followed the run of the source that it knows to continue its WAL; empty if there is none
 * @param refusing whether the last server that it could compare had other WAL
 */
public record KeeperReport(
    String name,
    WalHistory history,
    Lsn begin,
    Lsn end,
    List<CatalogReading> readings,
    CommitRule rule,
    boolean current,
    boolean fenced,
    String followed,
    boolean refusing) {

  /** For a keeper whose fence is not durable yet. */
  public KeeperReport unfenced() {
    return new KeeperReport(
        name, history, begin, end, readings, rule, current, false, followed, refusing);
  }

  /** How far its WAL is also that of a history. */
  Lsn endIn(WalHistory later) {
    return later.continues(history) ? end.min(later.endOf(history.current())) : Lsn.ZERO;
  }
}
