package tidemark.node.io.source;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;
import tidemark.core.source.StreamedMessageInfo;
import tidemark.core.source.StreamedSavepoints;
import tidemark.core.source.WalEvent;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * A walsender's messages, with the rollbacks that it leaves out; see {@link StreamedSavepoints}.
 */
final class SilentRollbackDetector implements MessageStream {
  /** Opens a connection to the same run of the same server. */
  @FunctionalInterface
  interface Opener {
    Session open(Scope scope) throws SQLException;
  }

  /** Widens a 32-bit transaction id to the 64-bit id that is nearest to the current one. */
  private static final String STATUS =
      """
      SELECT pg_xact_status((now + ((?::int8 - now + 2147483648) & 4294967295) - 2147483648)::text::xid8)
      FROM (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8) present(now)""";

  private final Scope scope;
  private final MessageStream walsender;
  private final Opener opener;
  private final PgOutput decoder = new PgOutput();
  private final StreamedSavepoints savepoints = new StreamedSavepoints();

  /** Only while there is something to ask about: a smart shutdown waits for every session. */
  private volatile Optional<Scope> queryScope = Optional.empty();

  private Optional<Session> session = Optional.empty();
  private Optional<byte[]> held = Optional.empty();

  SilentRollbackDetector(Scope scope, MessageStream walsender, Opener opener) {
    this.scope = scope;
    this.walsender = walsender;
    this.opener = opener;
    scope.own(() -> queryScope.ifPresent(Scope::close));
  }

  @Override
  public byte[] next() throws IOException, SQLException {
    if (held.isPresent()) {
      byte[] message = held.get();
      held = Optional.empty();
      return message;
    }
    byte[] message = walsender.next();
    Optional<StreamedMessageInfo> peekStreamed = decoder.peekStreamed(message);
    Optional<WalEvent.Context> silent =
        peekStreamed.isEmpty() ? Optional.empty() : follow(peekStreamed.get());
    if (silent.isEmpty()) {
      return message;
    }
    held = Optional.of(message);
    return PgOutput.abort(silent.get());
  }

  /** Returns the rollback that has to go before the message, if any. */
  private Optional<WalEvent.Context> follow(StreamedMessageInfo info) throws SQLException {
    Optional<WalEvent.Context> silent = Optional.empty();
    if (info instanceof StreamedMessageInfo.Block block) {
      silent = savepoints.findRolledBack(block.xid(), this::isRolledBack);
    } else if (info instanceof StreamedMessageInfo.Commit commit) {
      silent = savepoints.findRolledBack(commit.xid(), this::isRolledBack);
      ended(new WalEvent.Context(commit.xid(), 0));
    } else if (info instanceof StreamedMessageInfo.Abort abort) {
      ended(abort.context());
    } else if (info instanceof StreamedMessageInfo.Change change) {
      savepoints.streamed(change.context());
    } else if (info instanceof StreamedMessageInfo.Message message
        && admits(message.logicalMessage())) {
      savepoints.streamed(
          message.logicalMessage().origin()); // A forged one could name any transaction.
    }
    return silent;
  }

  private void ended(WalEvent.Context context) {
    savepoints.ended(context);
    if (savepoints.isEmpty()) {
      queryScope.ifPresent(Scope::close);
      queryScope = Optional.empty();
      session = Optional.empty();
    }
  }

  /** One that is "in progress" is part of a commit that the server is still finishing, or open. */
  private boolean isRolledBack(int subXid) throws SQLException {
    if (session.isEmpty()) {
      queryScope = Optional.of(new Scope());
      if (scope.hasEnded()) {
        throw new SQLException("the stream has been closed", "08003");
      }
      session = Optional.of(opener.open(queryScope.get()));
    }
    long id = Integer.toUnsignedLong(subXid);
    return session
        .get()
        .first(STATUS, row -> row.getString(1), id)
        .orElseThrow(
            () -> new SQLException("the source no longer knows how transaction " + id + " ended"))
        .equals("aborted");
  }

  @Override
  public boolean admits(WalEvent event) throws SQLException {
    return walsender.admits(event);
  }

  @Override
  public void requestKeepalive() throws IOException, SQLException {
    walsender.requestKeepalive();
  }

  @Override
  public void release(Lsn lsn) throws IOException, SQLException {
    walsender.release(lsn);
  }
}
