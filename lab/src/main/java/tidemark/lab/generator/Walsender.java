package tidemark.lab.generator;

import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import tidemark.lab.checker.LoadedSource;

/** Sends the log on one connection, each step when it is due or as soon after as it can. */
final class Walsender {
  private static final int FLUSH_BYTES = 128 << 10;
  private static final long PAUSE_NANOS = 500_000;
  private static final long IDLE_NANOS = 2_000_000;
  private static final long KEEPALIVE_MICROS = 500_000;
  private static final int FIRST_BATCH_XID = 100;
  private static final int FIRST_ORDINARY_XID = 1000;

  private final SourceLog log;
  private final LogCursor cursor;
  private final OutputStream socket;
  private final PgOutputMessages messages;

  /** The batches that this connection has begun, with the tables described within each. */
  private final Map<Integer, BitSet> begun = new HashMap<>();

  private long keepaliveDue;

  Walsender(
      SourceLog log,
      LogCursor cursor,
      OutputStream socket,
      Optional<PartitionRowFilter> rowFilter) {
    this.log = log;
    this.cursor = cursor;
    this.socket = socket;
    this.messages = new PgOutputMessages(log.layout(), rowFilter);
  }

  void run(BooleanSupplier wanted) throws IOException {
    resendOpenBatches();
    while (wanted.getAsBoolean()) {
      long horizon = log.horizon();
      Timeline timeline = log.timeline();
      tick();
      while (cursor.next().time() < horizon) {
        send(cursor.next(), timeline.wallMicros(cursor.next().time()));
        flushIfFull();
      }
      messages.flush(socket);
      long untilDue = timeline.running() ? cursor.next().time() - horizon : IDLE_NANOS;
      LockSupport.parkNanos(Math.max(PAUSE_NANOS, Math.min(untilDue, IDLE_NANOS)));
    }
  }

  private void resendOpenBatches() throws IOException {
    for (int index = 0; index < log.layout().batches().size(); index++) {
      BatchRows batch = log.layout().batches().get(index);
      for (long from = 0; from < cursor.openRows(index); from = batch.chunkEnd(from)) {
        // Where these changes once lay is not kept. All that matters is that it is in the past.
        messages.moveTo(WorkloadLayout.FIRST_LSN);
        sendChunk(index, from, batch.chunkEnd(from));
        flushIfFull();
      }
    }
  }

  private void send(LogStep step, long scheduledMicros) {
    messages.moveTo(cursor.lsn());
    if (step instanceof LogStep.Commit commit) {
      int xid = FIRST_ORDINARY_XID + (int) (commit.number() % 2_000_000_000);
      messages.begin(xid, step.end(), scheduledMicros);
      cursor.take(messages);
      messages.commit(step.end(), scheduledMicros);
    } else {
      if (step instanceof LogStep.Chunk chunk) {
        sendChunk(chunk.batch(), chunk.from(), chunk.to());
      } else if (step instanceof LogStep.BatchEnd end) {
        sendEnd(end, scheduledMicros);
      }
      cursor.take(Changes.IGNORED);
    }
    if (step.committedRows() == 0) {
      messages.keepalive(cursor.lsn());
    }
  }

  private void sendChunk(int index, long from, long to) {
    BatchRows batch = log.layout().batches().get(index);
    startChunk(index, from);
    batch.own(from, to, messages);
    messages.streamStop();
    if (to == batch.rollback() && batch.spec().rolledBackRows() > 0) {
      messages.streamAbort(xid(index), xid(index) + 1);
      // What the subtransaction described has gone with it.
      begun.get(index).clear();
    }
  }

  private void sendEnd(LogStep.BatchEnd end, long scheduledMicros) {
    BatchRows batch = log.layout().batches().get(end.batch());
    if (batch.spec().sharedRows() > 0) {
      startChunk(end.batch(), batch.ownRows());
      batch.shared(messages);
      messages.streamStop();
    }
    int xid = xid(end.batch());
    if (end.committedRows() > 0) {
      messages.streamCommit(xid, end.end(), scheduledMicros);
    } else {
      messages.streamAbort(xid, xid);
    }
  }

  /** After ROLLBACK TO, PostgreSQL goes on in a new subtransaction, which commits with the rest. */
  private void startChunk(int index, long from) {
    BatchRows batch = log.layout().batches().get(index);
    boolean topLevel = batch.spec().rolledBackRows() == 0 || from < batch.savepoint();
    int subXid = xid(index) + (topLevel ? 0 : from < batch.rollback() ? 1 : 2);
    boolean first = !begun.containsKey(index);
    messages.streamStart(
        xid(index), subXid, first, begun.computeIfAbsent(index, i -> new BitSet()));
  }

  private static int xid(int batch) {
    return FIRST_BATCH_XID + 3 * batch;
  }

  private void flushIfFull() throws IOException {
    if (messages.buffered() >= FLUSH_BYTES) {
      messages.flush(socket);
      tick();
    }
  }

  private void tick() {
    long now = LoadedSource.nowMicros();
    messages.tick(now);
    if (now >= keepaliveDue) {
      messages.keepalive(cursor.lsn());
      keepaliveDue = now + KEEPALIVE_MICROS;
    }
  }
}
