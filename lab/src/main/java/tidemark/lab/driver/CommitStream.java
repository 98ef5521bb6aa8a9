package tidemark.lab.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.ReconnectingConnection;
import tidemark.node.io.source.PacedSockets;

/**
 * Follows the source's WAL for the number and commit LSN of each transaction, through restarts of
 * the source. Its publication has one column of one row of each, so that is all it has to decode.
 */
final class CommitStream implements AutoCloseable {
  private static final String NAME = "bank_truth";
  private static final long RELEASE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private final Database source;
  private final CommitOrder listener;
  private final ReconnectingConnection walsender;
  private volatile boolean open = true;
  private volatile String lastFailure = "";
  private long readThrough;

  /** The numbers of the transaction that is being read. */
  private final List<Integer> numbers = new ArrayList<>();

  private CommitStream(Database source, CommitOrder listener) {
    this.source = source;
    this.listener = listener;
    walsender = new ReconnectingConnection(source::connectToWalsender);
  }

  /** {@code tables} are as in {@code CREATE PUBLICATION}, with the number as their one column. */
  static CommitStream start(Database source, String tables, CommitOrder listener) {
    boolean hasStandby =
        !source.value("SELECT current_setting('synchronized_standby_slots', true)").isEmpty();
    source.execute(
        "CREATE PUBLICATION %s FOR TABLE %s".formatted(NAME, tables)
            + " WITH (publish = 'insert', publish_via_partition_root)",
        "SELECT pg_create_logical_replication_slot('%s', 'pgoutput'%s)"
            .formatted(slot(source), hasStandby ? ", failover => true" : ""));
    CommitStream stream = new CommitStream(source, listener);
    Thread thread = new Thread(stream::follow, "bank-commits");
    thread.setDaemon(true);
    thread.start();
    return stream;
  }

  /** A slot's name is unique in the whole server, which may hold several banks. */
  private static String slot(Database source) {
    return NAME + "_" + source.name();
  }

  String lastFailure() {
    return lastFailure;
  }

  private void follow() {
    while (open) {
      try (Connection current = walsender.get()) {
        String start =
            "START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names '%s')"
                .formatted(slot(source), new Lsn(readThrough), NAME);
        read(current.unwrap(PGConnection.class).getCopyAPI().copyDual(start));
      } catch (SQLException sourceIsDown) {
        lastFailure = sourceIsDown.toString();
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  private void read(CopyDual copy) throws SQLException {
    long released = System.nanoTime();
    while (open) {
      byte[] bytes = copy.readFromCopy();
      if (bytes == null) {
        return;
      }
      PacedSockets.arrived(bytes, 0);
      ByteBuffer message = ByteBuffer.wrap(bytes);
      boolean replyWanted = false;
      if (message.get() == 'k') {
        readThrough = Math.max(readThrough, message.getLong());
        listener.knownThrough(readThrough);
        // A source that is shutting down waits until its last position has been confirmed.
        replyWanted = bytes[bytes.length - 1] != 0;
      } else {
        decode(message.position(1 + 3 * Long.BYTES).slice());
      }
      if (replyWanted || System.nanoTime() - released > RELEASE_NANOS) {
        release(copy);
        released = System.nanoTime();
      }
    }
  }

  /** The offsets are those of "Logical Replication Message Formats" in PostgreSQL's manual. */
  private void decode(ByteBuffer message) {
    byte type = message.get(0);
    if (type == 'I') {
      byte[] digits = new byte[message.getInt(9)];
      message.get(13, digits);
      numbers.add(Integer.parseInt(new String(digits, US_ASCII)));
    } else if (type == 'B') {
      numbers.clear();
    } else if (type == 'C' && !numbers.isEmpty()) {
      readThrough = message.getLong(10);
      listener.committed(readThrough, numbers);
    }
  }

  private void release(CopyDual copy) throws SQLException {
    ByteBuffer status = ByteBuffer.allocate(2 + 4 * Long.BYTES).put((byte) 'r');
    status.putLong(readThrough).putLong(readThrough).putLong(readThrough);
    copy.writeToCopy(status.array(), 0, status.capacity());
    copy.flushCopy();
  }

  @Override
  public void close() {
    open = false;
    walsender.drop();
  }
}
