package tidemark.node.io.source;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.copy.CopyDual;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;
import tidemark.core.source.WalEvent;
import tidemark.node.base.postgres.CopyDataReader;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.UnconvertedText;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.objects.SourceObjects;

/**
 * A replication connection. The driver's own stream class hides keepalives, which we need.
 *
 * <p>Each transaction is sent at its commit. A walsender that streams an open one lacks the command
 * ids of its later DDL. After a rolled-back savepoint it can then misread the catalogs, and leave a
 * table's rows out with no sign of it.
 */
final class Walsender implements MessageStream {
  /** Ends the walsender of a capture that is frozen or cut off. */
  private static final String SETTINGS = "SET wal_sender_timeout = '10s'";

  private static final Duration HEARTBEAT = Duration.ofSeconds(1);

  /** After so many heartbeats without an answer, the source is asked what the walsender does. */
  private static final long UNANSWERED = PostgresSource.NETWORK_TIMEOUT.dividedBy(HEARTBEAT);

  /** A walsender that waits for WAL, or for its client, would have answered. */
  private static final String IS_AT_WORK =
      """
      SELECT EXISTS (SELECT FROM pg_stat_get_activity(?)
                     WHERE coalesce(wait_event_type, '') NOT IN ('Client', 'Activity'))""";

  private final SourceNetworkPath path;
  private final Session session;
  private final CopyDual copy;
  private final MessageSignature signature;
  private final BoundedMessageReader messages;
  private volatile Lsn released = Lsn.ZERO;

  /** Whether the reader waits for a message, and whether one has come since the last heartbeat. */
  private volatile boolean waiting;

  private volatile boolean heard;
  private volatile Optional<SQLException> lost = Optional.empty();

  /** The LSN of a keepalive that has not been answered yet; zero if there is none. */
  private final AtomicLong asked = new AtomicLong();

  private Walsender(
      SourceNetworkPath path, MessageSignature signature, Session session, CopyDual copy)
      throws SQLException {
    this.session = session;
    this.signature = signature;
    this.path = path;
    this.copy = copy;
    messages = new BoundedMessageReader(new CopyDataReader(session), signature, () -> heard = true);
  }

  /** A connection that takes SQL and replication commands until it is {@link #start}ed. */
  static Session connect(Scope scope, Database database, SourceNetworkPath path)
      throws SQLException {
    Map<String, String> settings = new HashMap<>(PostgresSource.REPLICATION);
    settings.putAll(UnconvertedText.DRIVER_SETTINGS);
    settings.putAll(path.driverSettings());
    Session session =
        database
            .open(scope, "capture", settings)
            .withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT);
    session.execute(SETTINGS);
    UnconvertedText.request(session);
    return session;
  }

  /**
   * Reading has no timeout, since a walsender is silent while it decodes WAL that has nothing for
   * us, and a new one would begin that WAL again.
   */
  static Walsender start(
      Scope scope,
      Database database,
      SourceNetworkPath path,
      Session session,
      String slot,
      Lsn from)
      throws SQLException {
    int pid = session.backendPid();
    Walsender walsender =
        new Walsender(
            path,
            MessageSignature.read(database, session, slot),
            session,
            session
                .copy()
                .copyDual(
                    ("START_REPLICATION SLOT %s LOGICAL %s (proto_version '2', streaming 'off',"
                            + " messages 'true', publication_names '%s')")
                        .formatted(
                            slot, from, String.join(",", SourceObjects.publications(slot)))));
    session.withNetworkTimeout(Duration.ZERO);
    scope.spawn(
        "walsender heartbeat",
        () -> {
          try {
            walsender.keepAlive(database, pid);
          } catch (SQLException e) {
            walsender.lost = Optional.of(e);
          }
          // A reader that waits would wait for ever.
          walsender.abortOnceSilent();
        });
    return walsender;
  }

  /** Tells the walsender that capture is alive, whatever the reader is doing. */
  private void keepAlive(Database database, int pid) throws SQLException, InterruptedException {
    for (long unanswered = 0; ; ) {
      unanswered = isSilentForABeat() ? unanswered + 1 : 0;
      synchronized (this) {
        report(released.bits(), released.bits(), unanswered > 0);
        copy.flushCopy();
      }
      if (unanswered >= UNANSWERED) {
        if (!isAtWork(database, pid) && isSilentForABeat()) {
          throw new SQLException("the source's walsender does not answer", "08006");
        }
        unanswered = 0;
      }
    }
  }

  private boolean isSilentForABeat() throws InterruptedException {
    heard = false;
    Thread.sleep(HEARTBEAT.toMillis());
    return waiting && !heard;
  }

  /** What has arrived is read first. It may end with the source's own error. */
  private void abortOnceSilent() throws SQLException, InterruptedException {
    while (!isSilentForABeat()) {
      // The reader is still at work.
    }
    session.connection().abort(Runnable::run);
  }

  /** A source that refuses the question is no proof of a dead walsender; one that is away is. */
  private static boolean isAtWork(Database database, int pid) throws SQLException {
    try (Scope scope = new Scope()) {
      return database
          .open(scope, "watch")
          .withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT)
          .queryBoolean(IS_AT_WORK, pid);
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      return true;
    }
  }

  @Override
  public byte[] next() throws SQLException {
    if (path.needsNewWindow()) {
      throw new SQLException(
          "the network to the source has become slower, so capture reconnects with a larger TCP window",
          "08006");
    }
    Optional<byte[]> next = await();
    if (next.isEmpty()) {
      throw whyItEnded();
    }
    byte[] message = next.get();
    if (PgOutput.wantsReply(message)) {
      asked.set(ByteBuffer.wrap(message).getLong(1));
    }
    PacedSockets.arrived(message, path.clockOffsetMicros());
    return message;
  }

  private Optional<byte[]> await() throws SQLException {
    waiting = true;
    try {
      return messages.next();
    } catch (SQLException e) {
      throw lost.orElse(e);
    } finally {
      heard = true;
      waiting = false;
    }
  }

  private SQLException whyItEnded() {
    try {
      session.withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT);
      copy.readFromCopy();
      return new SQLException("the source ended the stream", "08006");
    } catch (SQLException e) {
      SlotProblems.checkDecodable(e);
      return e;
    }
  }

  @Override
  public boolean admits(WalEvent event) throws SQLException {
    return !(event instanceof WalEvent.LogicalMessage logicalMessage)
        || signature.isOn(logicalMessage);
  }

  @Override
  public synchronized void release(Lsn lsn) throws SQLException {
    // Report the same LSN as written and flushed: the source sends keepalives only while these
    // trail what it has sent.
    report(lsn.bits(), lsn.bits(), false);
    long unanswered = asked.getAndSet(0);
    if (unanswered > lsn.bits()) {
      // A source that is shutting down waits until all that it has sent is confirmed, which would
      // never happen while the replica is unreachable. If no flush LSN is reported, the source goes
      // by what was received, and the slot does not move.
      report(unanswered, 0, false);
    }
    copy.flushCopy();
    released = lsn;
  }

  @Override
  public synchronized void requestKeepalive() throws SQLException {
    report(0, 0, true);
    copy.flushCopy();
  }

  private void report(long received, long flushed, boolean wantsReply) throws SQLException {
    byte[] status =
        PgOutput.standbyStatus(received, flushed, System.currentTimeMillis() * 1000, wantsReply);
    copy.writeToCopy(status, 0, status.length);
  }
}
