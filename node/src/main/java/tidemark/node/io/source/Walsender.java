package tidemark.node.io.source;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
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
final class Walsender implements Source.Stream {
  /**
   * The timeout makes an idle source ask for our position every five seconds. Little decoding
   * memory makes it stream a large transaction in short bursts, which other commits queue behind.
   */
  private static final String SETTINGS =
      "SET wal_sender_timeout = '10s'; SET logical_decoding_work_mem = '4MB'";

  private static final long HEARTBEAT_NANOS = Duration.ofSeconds(1).toNanos();

  private final SourceNetworkPath path;
  private final CopyDual copy;
  private final MessageSignature signature;
  private final BoundedMessageReader messages;
  private Lsn released = Lsn.ZERO;
  private long reportedNanos = System.nanoTime();

  /** The LSN of a keepalive that has not been answered yet; zero if there is none. */
  private long asked;

  private Walsender(
      SourceNetworkPath path, MessageSignature signature, CopyDataReader in, CopyDual copy) {
    this.signature = signature;
    this.path = path;
    this.copy = copy;
    messages = new BoundedMessageReader(in, signature, this::heartbeat);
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

  static Walsender start(
      Database database, SourceNetworkPath path, Session session, String slot, Lsn from)
      throws SQLException {
    return new Walsender(
        path,
        MessageSignature.read(database, session, slot),
        new CopyDataReader(session),
        session
            .copy()
            .copyDual(
                ("START_REPLICATION SLOT %1$s LOGICAL %2$s (proto_version '2', streaming 'on',"
                        + " messages 'true', publication_names '%3$s')")
                    .formatted(slot, from, String.join(",", SourceObjects.publications(slot)))));
  }

  @Override
  public byte[] next() throws SQLException {
    if (path.needsNewWindow()) {
      throw new SQLException(
          "the network to the source has become slower, so capture reconnects with a larger TCP window",
          "08006");
    }
    Optional<byte[]> next = messages.next();
    if (next.isEmpty()) {
      throw whyItEnded();
    }
    byte[] message = next.get();
    if (PgOutput.wantsReply(message)) {
      asked = ByteBuffer.wrap(message).getLong(1);
    }
    PacedSockets.arrived(message, path.clockOffsetMicros());
    return message;
  }

  private SQLException whyItEnded() {
    try {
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
  public void release(Lsn lsn) throws SQLException {
    // Report the same LSN as written and flushed: the source sends keepalives only while these
    // trail what it has sent.
    report(lsn.bits(), lsn.bits(), false);
    if (asked > lsn.bits()) {
      // A source that is shutting down waits until all that it has sent is confirmed, which would
      // never happen while the replica is unreachable. If no flush LSN is reported, the source goes
      // by what was received, and the slot does not move.
      report(asked, 0, false);
    }
    asked = 0;
    copy.flushCopy();
    released = lsn;
    reportedNanos = System.nanoTime();
  }

  private void heartbeat() throws SQLException {
    if (System.nanoTime() - reportedNanos > HEARTBEAT_NANOS) {
      release(released);
    }
  }

  @Override
  public void requestKeepalive() throws SQLException {
    report(0, 0, true);
    copy.flushCopy();
  }

  private void report(long received, long flushed, boolean wantsReply) throws SQLException {
    byte[] status =
        PgOutput.standbyStatus(received, flushed, System.currentTimeMillis() * 1000, wantsReply);
    copy.writeToCopy(status, 0, status.length);
  }
}
