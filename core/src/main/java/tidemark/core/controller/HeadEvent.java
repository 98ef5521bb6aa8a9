package tidemark.core.controller;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.QuarantinedRelation;

/** From the gate's session with a site's active head, or from that session's probes. */
public sealed interface HeadEvent extends Event {
  String site();

  /** Both are zero if no head has ever been activated. */
  record RecordRead(String site, int head, long epoch) implements HeadEvent {}

  /**
   * The session is open.
   *
   * @param resumedAt the head's consistent LSN if it was resumed; empty if it has to be activated
   * @param copiesRead the copies that it sends reads to
   * @param schemaSince the head has no table of a later schema change than this
   */
  record Connected(
      String site,
      long token,
      Optional<TimedLsn> resumedAt,
      List<String> copiesRead,
      Lsn schemaSince)
      implements HeadEvent {}

  /**
   * The head has a new epoch, and does not serve yet.
   *
   * @param former the head that answered last, if that is on record and is another
   * @param afterTimedLease whether the last lease may be one that ends, as when the site had a
   *     spare
   */
  record Activated(
      String site, TimedLsn consistent, Optional<FormerHead> former, boolean afterTimedLease)
      implements HeadEvent {}

  /**
   * A head that may still answer.
   *
   * @param canBeFenced whether every copy that it may read is still in the file
   * @param witnesses the names of the copies of which one fence stops it, once its lease has
   *     expired
   * @param servers by the name of a copy, the server that the head found there. A fence on any
   *     other does not stop it
   */
  record FormerHead(
      String location, boolean canBeFenced, List<String> witnesses, Map<String, String> servers) {}

  /** It has been told to stand by, or an operator says that it is down. This answers no action. */
  record FormerHeadStopped(String site, long token) implements HeadEvent {}

  /**
   * The outcome of a step of a schema change.
   *
   * @param finished false if it has to be repeated, because readers were in the way or the change
   *     is large
   * @param quarantined the relations that the head could not create
   */
  record Migrated(String site, boolean finished, List<QuarantinedRelation> quarantined)
      implements HeadEvent {}

  record Published(String site, TimedLsn consistent) implements HeadEvent {}

  record Done(String site) implements HeadEvent {}

  record Failed(String site, String reason) implements HeadEvent {}

  /** The copy can now be {@linkplain ProbeCopy probed}. This answers no action. */
  record ProbeConnected(String site, long token, String copy) implements HeadEvent {}

  /** Answers {@link ProbeCopy}. */
  record ProbeEnded(String site, long token, String copy, boolean answered) implements HeadEvent {}
}
