package tidemark.core.controller;

import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.QuarantinedRelation;

/** From the gate's session with a copy, in the order in which they happened. */
public sealed interface CopyEvent extends Event {
  String copy();

  /** Ends the {@link CopyAction} that was under way. */
  sealed interface Answer extends CopyEvent {}

  /**
   * The session is open.
   *
   * @param floor the copy has no state from before this LSN
   * @param rebuiltAt the floor that a rebuild gave it, until row versions have been removed up to
   *     there, which shows that the site has published it; otherwise zero
   * @param current whether it is still {@linkplain CopyAction.MarkCurrent marked as current}
   * @param unwaited the highest LSN that it has had under a gate whose site did not wait for closed
   *     tables, or has been marked with
   * @param fence the head epoch on its disk
   */
  record Connected(
      String copy,
      TimedLsn consistent,
      QueueCursors cursors,
      Lsn floor,
      Lsn rebuiltAt,
      boolean current,
      Lsn unwaited,
      long fence)
      implements Answer {}

  /**
   * {@code consistent} is how far all its channels are durably applied, whether or not the proposal
   * was accepted.
   *
   * @param shown what the server's readers see, which is less if it withholds LSNs
   */
  record Published(String copy, TimedLsn consistent, Optional<QueueCursors> cursors, TimedLsn shown)
      implements Answer {}

  /** Readers now see this LSN. */
  record Revealed(String copy, TimedLsn lsn) implements Answer {}

  /**
   * The copy's fencing token, which may be higher than was asked for.
   *
   * @param server tells its server from any other that had the address and may still be running
   */
  record Fenced(String copy, long epoch, String server) implements Answer {}

  record MarkedCurrent(String copy) implements Answer {}

  record Pinged(String copy) implements Answer {}

  record Disconnected(String copy) implements Answer {}

  record Failed(String copy, String reason) implements Answer {}

  /**
   * The database answers, but holds nothing that the queues could add to. There is no session.
   *
   * @param withAllShards whether it was emptied for a rebuild of all of its site's shards
   */
  record FoundEmpty(String copy, String reason, boolean withAllShards) implements Answer {}

  /** Its site has been promoted, and needs no frames until it is emptied. There is no session. */
  record FoundPromoted(String copy) implements Answer {}

  /** The catalog in force at a consistent LSN. It comes before the answer that has that LSN. */
  record CatalogRead(String copy, CatalogVersion catalog) implements CopyEvent {}

  /** The relations that the copy has closed by itself. It comes before any LSN that they affect. */
  record QuarantineRead(String copy, List<QuarantinedRelation> relations) implements CopyEvent {}

  /** How many cut-offs the copy has lost. This comes from its collector, at any time. */
  record CutoffsLost(String copy, int count) implements CopyEvent {}

  /**
   * Only from a copy behind a head. It comes first in each session, and before any LSN that needs
   * other views.
   */
  record ViewsRead(String copy, ShardViews views) implements CopyEvent {}
}
