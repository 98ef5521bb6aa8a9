package tidemark.node.io.source;

import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.io.source.WalFingerprint.KnownCommit;

/** Keeps the slot at or before a known commit, from which {@link WalRereader} can start. */
public final class ReleaseLimit {
  private Optional<KnownCommit> awaited = Optional.empty();
  private Lsn releasable = Lsn.ZERO;

  /**
   * How far the slot's flush LSN may be confirmed now.
   *
   * @param recorded the commit that ZooKeeper has
   * @param unadjusted the last commit that kept its own time
   */
  public Lsn advance(TimedLsn gate, KnownCommit recorded, Optional<KnownCommit> unadjusted) {
    if (gate.micros() <= recorded.commit().micros()) {
      releasable = gate.lsn();
      return releasable;
    }
    // After a commit with a time in the future, none keeps its own until that time has come.
    if (gate.covers(recorded.commit())) {
      releasable = releasable.max(recorded.after());
    }
    if (awaited.isEmpty() || gate.covers(awaited.get().commit())) {
      releasable = releasable.max(awaited.map(KnownCommit::after).orElse(Lsn.ZERO));
      awaited = unadjusted;
    }
    return releasable;
  }
}
