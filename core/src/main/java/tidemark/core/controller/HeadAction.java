package tidemark.core.controller;

import java.util.Optional;
import java.util.OptionalLong;
import tidemark.core.log.TimedLsn;

/**
 * One step of the gate's session with a site's active head. It is answered by exactly one {@link
 * HeadEvent}, and the next comes only after that. Any step may be answered by {@link
 * HeadEvent.Failed}, which ends the session. A session never outlives a restart of the server.
 *
 * <p>A head stores two fencing tokens. Its <em>epoch</em> is that of its last activation, and
 * copies answer it only while they have the same. Its <em>gate token</em> is that of the last
 * session, and every step after {@link Connect} or {@link Activate} that changes the head must fail
 * if that is no longer this session's.
 */
public sealed interface HeadAction extends Action {
  String site();

  /**
   * Read from ZooKeeper which head was activated last, after a pause if the last session failed.
   * Answered by {@link HeadEvent.RecordRead}.
   */
  record ReadRecord(String site) implements HeadAction {}

  /**
   * Open a session, installing the head if its database is empty, and get a new token as for {@link
   * Action.IssueAssignmentEpoch}. Then <em>resume</em> the head, by storing that token, if its gate
   * token is lower, it has {@code recordedEpoch} (above zero) as its epoch, and it has been told to
   * {@link Serve} or {@link Refuse} since it last started, was activated or was put on standby.
   * Answered by {@link HeadEvent.Connected}.
   */
  record Connect(String site, int head, long recordedEpoch) implements HeadAction {}

  /**
   * First record the head and epoch in ZooKeeper, failing if the term is over or the record has
   * changed since it was read. Then make the head refuse readers, and durably store the epoch as
   * both its tokens, failing unless its gate token was lower. Answered by {@link
   * HeadEvent.Activated}.
   */
  record Activate(String site, int head, long epoch) implements HeadAction {}

  /**
   * Begin to open, in the background, one connection through the head for each copy, until the
   * session ends. Each reports {@link HeadEvent.ProbeConnected} with this token. Answered at once
   * by {@link HeadEvent.Done}.
   */
  record StartProbes(String site, long token) implements HeadAction {}

  /**
   * Send new reads of the copy's shard to this copy. Answered by {@link HeadEvent.Done}.
   *
   * @param views what the copy must have, or refuse the head's connections; if empty, the same as
   *     before
   */
  record ReadFrom(String site, String copy, Optional<ShardViews> views) implements HeadAction {}

  /**
   * Terminate the readers that wait for this shard and began between these times. Answered by
   * {@link HeadEvent.Done}.
   */
  record EndHungReaders(String site, int shard, long fromNanos, long toNanos)
      implements HeadAction {}

  /**
   * Make as much of the change to the {@code target} catalog as will not fit into the transaction
   * that publishes it. The head keeps every name of the {@code published} catalog. Answered by
   * {@link HeadEvent.Migrated}.
   */
  record PrepareSchema(String site, CatalogVersion published, CatalogVersion target)
      implements HeadAction {}

  /**
   * Give the head the tables of the {@code target} catalog, unless it has a later one. The
   * transaction that completes the change may also publish {@code next}, so that no name goes
   * before its LSN has come. Answered by {@link HeadEvent.Migrated}.
   */
  record FinishSchema(String site, CatalogVersion target, Optional<TimedLsn> next)
      implements HeadAction {}

  /**
   * Durably raise the head's consistent LSN to at least this. Answered by {@link
   * HeadEvent.Published}.
   */
  record Publish(String site, TimedLsn lsn) implements HeadAction {}

  /**
   * Let readers in until the server next starts. Answered by {@link HeadEvent.Done}.
   *
   * @param untilNanos the end of the lease on the gate's clock, however late the request arrives;
   *     empty if the site has only one head
   */
  record Serve(String site, OptionalLong untilNanos) implements HeadAction {}

  /**
   * Refuse readers with SQLSTATE 40001 until told to serve again. Answered by {@link
   * HeadEvent.Done}.
   */
  record Refuse(String site) implements HeadAction {}

  /**
   * End the session, so that another head is tried. Answered by {@link HeadEvent.Failed} with this
   * reason.
   */
  record Abandon(String site, String reason) implements HeadAction {}
}
