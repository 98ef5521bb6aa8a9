package tidemark.node.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.source.Event;
import tidemark.core.source.PgOutput;
import tidemark.core.source.Savepoints;
import tidemark.node.postgres.Session;
import tidemark.node.task.Scope;

/** A walsender's messages, with the rollbacks that it leaves out; see {@link Savepoints}. */
final class Rollbacks implements Source.Stream {
  /** Opens a connection to the same run of the same server. */
  @FunctionalInterface
  interface Opener {
    Session open(Scope scope) throws SQLException;
  }

  /** The full id is the one that lies nearest to the present. */
  private static final String STATUS =
      """
      SELECT pg_xact_status((now + ((?::int8 - now + 2147483648) & 4294967295) - 2147483648)::text::xid8)
      FROM (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8) present(now)""";

  private static final int TAG_AT = 25;

  private final Scope scope;
  private final Source.Stream walsender;
  private final Opener opener;
  private final Savepoints savepoints = new Savepoints();

  /** Only while there is something to ask about: a smart shutdown waits for every session. */
  private volatile Optional<Scope> asking = Optional.empty();

  private Optional<Session> session = Optional.empty();
  private Optional<byte[]> blockStart = Optional.empty();
  private Optional<byte[]> held = Optional.empty();

  Rollbacks(Scope scope, Source.Stream walsender, Opener opener) {
    this.scope = scope;
    this.walsender = walsender;
    this.opener = opener;
    scope.own(() -> asking.ifPresent(Scope::close));
  }

  @Override
  public byte[] next() throws IOException, SQLException {
    byte[] message = held.isPresent() ? held.get() : walsender.next();
    held = Optional.empty();
    int tag = message.length > TAG_AT && message[0] == 'w' ? message[TAG_AT] : 0;
    if (tag == 'S' || tag == 'c') {
      Optional<Event.Context> silent =
          savepoints.findRolledBack(id(message, 0), this::isRolledBack);
      if (silent.isPresent()) {
        held = Optional.of(message);
        return abort(silent.get(), message);
      }
    }
    note(tag, message);
    return message;
  }

  private void note(int tag, byte[] message) {
    switch (tag) {
      case 'S' -> blockStart = Optional.of(message);
      case 'E' -> blockStart = Optional.empty();
      case 'c' -> ended(new Event.Context(id(message, 0), 0));
      case 'A' -> ended(context(id(message, 0), id(message, 1)));
      case 'I', 'U', 'D', 'T', 'R' ->
          blockStart.ifPresent(start -> savepoints.streamed(context(id(start, 0), id(message, 0))));
      case 'M' -> blockStart.ifPresent(start -> noteNotice(start, message));
      default -> {}
    }
  }

  /** A notice names its savepoint itself. A forged one could name any transaction. */
  private void noteNotice(byte[] start, byte[] message) {
    PgOutput decoder = new PgOutput();
    decoder.decode(start);
    if (decoder.decode(message).filter(walsender::admits).orElse(null)
        instanceof Event.Notice notice) {
      savepoints.streamed(new Event.Context(notice.context().xid(), notice.savepoint()));
    }
  }

  private void ended(Event.Context context) {
    savepoints.ended(context);
    if (savepoints.isEmpty()) {
      asking.ifPresent(Scope::close);
      asking = Optional.empty();
      session = Optional.empty();
    }
  }

  /** One that is "in progress" is part of a commit that the server is still finishing, or open. */
  private boolean isRolledBack(int subXid) throws SQLException {
    if (session.isEmpty()) {
      asking = Optional.of(new Scope());
      if (scope.hasEnded()) {
        throw new SQLException("the stream has been closed", "08003");
      }
      session = Optional.of(opener.open(asking.get()));
    }
    long id = Integer.toUnsignedLong(subXid);
    return session
        .get()
        .first(STATUS, row -> row.getString(1), id)
        .orElseThrow(
            () -> new SQLException("the source no longer knows how transaction " + id + " ended"))
        .equals("aborted");
  }

  private static byte[] abort(Event.Context context, byte[] before) {
    return ByteBuffer.allocate(TAG_AT + 9)
        .put(before, 0, TAG_AT)
        .put((byte) 'A')
        .putInt(context.xid())
        .putInt(context.xid() + context.savepoint())
        .array();
  }

  private static Event.Context context(int xid, int subXid) {
    return new Event.Context(xid, subXid - xid);
  }

  private static int id(byte[] message, int nth) {
    return ByteBuffer.wrap(message).getInt(TAG_AT + 1 + nth * Integer.BYTES);
  }

  @Override
  public boolean admits(Event event) {
    return walsender.admits(event);
  }

  @Override
  public void release(Lsn lsn) throws IOException, SQLException {
    walsender.release(lsn);
  }
}
