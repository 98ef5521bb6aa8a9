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

/** A replication connection. The driver's own stream class hides keepalives, which we need. */
final class Walsender implements MessageStream {
  /**
   * The timeout ends the walsender of a capture that is frozen or cut off. Little decoding memory
   * makes it stream a large transaction in short bursts, which other commits queue behind.
   */
  private static final String SETTINGS =
      "SET wal_sender_timeout = '10s'; SET logical_decoding_work_mem = '4MB'";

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
  private final StreamingChoice streaming;
  private final Optional<Lsn> unstreamedUpTo;
  private volatile Lsn released = Lsn.ZERO;
  private boolean isInTransaction;

  /** Whether the reader waits for a message, and whether one has come since the last heartbeat. */
  private volatile boolean waiting;

  private volatile boolean heard;
  private volatile Optional<SQLException> lost = Optional.empty();

  /** The LSN of a keepalive that has not been answered yet; zero if there is none. */
  private final AtomicLong asked = new AtomicLong();

  private Walsender(
      SourceNetworkPath path,
      MessageSignature signature,
      Session session,
      CopyDual copy,
      StreamingChoice streaming,
      Optional<Lsn> unstreamedUpTo)
      throws SQLException {
    this.streaming = streaming;
    this.unstreamedUpTo = unstreamedUpTo;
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
      Lsn from,
      StreamingChoice streaming)
      throws SQLException {
    int pid = session.backendPid();
    Optional<Lsn> unstreamedUpTo =
        streaming.unstreamedUpTo(from, session.lsn("SELECT pg_current_wal_flush_lsn()::text"));
    Walsender walsender =
        new Walsender(
            path,
            MessageSignature.read(database, session, slot),
            session,
            session
                .copy()
                .copyDual(
                    ("START_REPLICATION SLOT %1$s LOGICAL %2$s (proto_version '2', streaming '%4$s',"
                            + " messages 'true', publication_names '%3$s')")
                        .formatted(
                            slot,
                            from,
                            String.join(",", SourceObjects.publications(slot)),
                            unstreamedUpTo.isEmpty() ? "on" : "off")),
            streaming,
            unstreamedUpTo);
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
  public byte[] next() throws Source.StartAgain, SQLException {
    // Only once the slot has passed it, since a new stream may begin by rereading from there.
    if (!isInTransaction && unstreamedUpTo.filter(released::covers).isPresent()) {
      throw new Source.StartAgain("the source can stream open transactions again");
    }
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
    int tag = PgOutput.tagOf(message);
    isInTransaction = tag == 'B' || (isInTransaction && tag != 'C');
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
      if (unstreamedUpTo.isEmpty()) {
        streaming.failed(e);
      } else {
        SlotProblems.checkDecodable(e);
      }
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
