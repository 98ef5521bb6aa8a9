package tidemark.core.wal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import tidemark.core.log.ByteWriter;
import tidemark.core.source.PgOutput;
import tidemark.core.wal.tuple.ColumnLayout;
import tidemark.core.wal.tuple.TableLayout;

/**
 * Frames changes as version 2 of {@code pgoutput} does, and queues the messages. It leaves out the
 * Origin and Type messages, which capture ignores.
 */
final class PgOutputWriter {
  private final Deque<byte[]> queue = new ArrayDeque<>();
  private final ByteWriter buffer = new ByteWriter(256);

  /** The tables that have been described in a committed transaction. */
  private final Set<TableLayout> described = Collections.newSetFromMap(new IdentityHashMap<>());

  private long queuedBytes;

  /** Clears the buffer and starts a walsender's data message in it, without a send time. */
  static ByteWriter begin(ByteWriter buffer, long lsn, char tag) {
    buffer.clear();
    return buffer.int8('w').int64(lsn).int64(lsn).int64(0).int8(tag);
  }

  /** Null if the queue is empty. */
  byte[] poll() {
    byte[] message = queue.poll();
    queuedBytes -= message == null ? 0 : message.length;
    return message;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  long queuedBytes() {
    return queuedBytes;
  }

  void forgetDescriptions() {
    described.clear();
  }

  void commit(OpenTransaction transaction, TransactionEnd commit) {
    if (transaction.isStreamed()) {
      stream(transaction);
      sendCommit(begin(buffer, commit.lsn(), 'c').int32(transaction.xid()), commit);
      return;
    }
    List<Change> changes = transaction.takeChanges();
    if (changes.isEmpty()) {
      return;
    }
    begin(buffer, commit.start(), 'B').int64(commit.start()).int64(commit.micros());
    send(buffer.int32(transaction.xid()).toArray());
    for (Change change : changes) {
      if (change.table() != null && described.add(change.table())) {
        send(relation(change.table()));
      }
      send(change.message());
    }
    sendCommit(begin(buffer, commit.lsn(), 'C'), commit);
  }

  /** Sends the changes that an open transaction has so far, as one block. */
  void stream(OpenTransaction transaction) {
    List<Change> changes = transaction.takeChanges();
    if (changes.isEmpty()) {
      return;
    }
    send(begin(buffer, 0, 'S').int32(transaction.xid()).flag(!transaction.isStreamed()).toArray());
    for (Change change : changes) {
      if (transaction.markStreamed(change)) {
        send(withXid(relation(change.table()), change.xid()));
      }
      // PostgreSQL streams a logical message under the top-level ID, whichever savepoint wrote it.
      boolean isMessage = PgOutput.tagOf(change.message()) == 'M';
      send(withXid(change.message(), isMessage ? transaction.xid() : change.xid()));
    }
    send(begin(buffer, 0, 'E').toArray());
  }

  /** Undoes what was streamed of a savepoint, or of the transaction if the IDs are the same. */
  void abort(int xid, int subXid, long lsn) {
    send(begin(buffer, lsn, 'A').int32(xid).int32(subXid).toArray());
  }

  private void sendCommit(ByteWriter message, TransactionEnd commit) {
    message.int8(0).int64(commit.start()).int64(commit.lsn()).int64(commit.micros());
    send(message.toArray());
  }

  private byte[] relation(TableLayout table) {
    List<ColumnLayout> columns = table.columns().stream().filter(ColumnLayout::published).toList();
    begin(buffer, 0, 'R').int32(table.oid());
    appendName(table.schema());
    appendName(table.name());
    buffer.int8(table.replicaIdentity()).int16(columns.size());
    for (ColumnLayout column : columns) {
      buffer.flag(column.key());
      appendName(column.name());
      buffer.int32(column.typeOid()).int32(column.typeModifier());
    }
    return buffer.toArray();
  }

  private void appendName(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    buffer.bytes(bytes, 0, bytes.length).int8(0);
  }

  /** The form that a message has in a streamed block. */
  private static byte[] withXid(byte[] message, int xid) {
    return ByteBuffer.allocate(message.length + Integer.BYTES)
        .put(message, 0, PgOutput.BODY_OFFSET)
        .putInt(xid)
        .put(message, PgOutput.BODY_OFFSET, message.length - PgOutput.BODY_OFFSET)
        .array();
  }

  private void send(byte[] message) {
    queue.add(message);
    queuedBytes += message.length;
  }
}
