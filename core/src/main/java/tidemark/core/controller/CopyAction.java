package tidemark.core.controller;

import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;

/**
 * One step of the gate's session with a copy. It is answered by exactly one {@link
 * CopyEvent.Answer}, and the next comes only after that. Any step may be answered by {@link
 * CopyEvent.Failed}, which ends the session. A session never outlives a restart of the server, or
 * the emptying of the copy by a rebuild.
 */
public sealed interface CopyAction extends Action {
  String copy();

  /**
   * Open a session, after a pause if the last one failed, and publish {@link PublishProposal#NONE}.
   * Answered by {@link CopyEvent.Connected}, {@link CopyEvent.FoundEmpty} or {@link
   * CopyEvent.FoundPromoted}.
   */
  record Connect(String copy) implements CopyAction {}

  /**
   * In one synchronous commit: raise the term that the copy has stored to this gate's, and raise
   * its consistent LSN as proposed, but only if the stored term was not higher and the proposal's
   * conditions hold. A single server whose site waits for closed tables withholds that LSN from
   * readers. Answered by {@link CopyEvent.Published}.
   *
   * @param withCursors whether to return the channels' queue positions too, which costs more
   * @param reveal whether that server is to show the LSN in the same commit after all. It does so
   *     only if its catalog there and its quarantined relations are as the session last reported.
   */
  record Publish(String copy, PublishProposal proposal, boolean withCursors, boolean reveal)
      implements CopyAction {}

  /**
   * Show readers this LSN, which {@link Publish} has withheld, unless they see a higher one. It
   * changes nothing if the stored term is higher, or the server does not allow publishing. Answered
   * by {@link CopyEvent.Revealed}.
   */
  record Reveal(String copy, TimedLsn lsn) implements CopyAction {}

  /**
   * Durably raise the copy's fencing token to at least this, so that it refuses heads with any
   * other. A server that has just started refuses every head until this is done, or a lease has
   * passed, since its disk may be old. Answered by {@link CopyEvent.Fenced}.
   */
  record Fence(String copy, long epoch) implements CopyAction {}

  /**
   * Record that the copy has all that its site has published, until its server next starts or it is
   * rebuilt. A single server answers readers only while it is so marked. Answered by {@link
   * CopyEvent.MarkedCurrent}.
   *
   * @param unwaited to be recorded with the mark, unless the copy has a higher one; see {@link
   *     CopyEvent.Connected}
   */
  record MarkCurrent(String copy, Lsn unwaited) implements CopyAction {}

  /** Answered by {@link CopyEvent.Pinged}. */
  record Ping(String copy) implements CopyAction {}

  /**
   * End the session, because the copy is being rebuilt. Answered by {@link CopyEvent.Disconnected}.
   */
  record Disconnect(String copy) implements CopyAction {}
}
