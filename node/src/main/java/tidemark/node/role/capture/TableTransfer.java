package tidemark.node.role.capture;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import tidemark.core.capture.ResyncPiece;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.node.io.source.TableResyncSource;
import tidemark.node.io.source.TableSnapshot;

/**
 * Sends one table's rows from a snapshot through the queues, as fast as the replica takes them. A
 * replica that does not take them must not keep that snapshot open on the source, so the transfer
 * then gives up.
 */
final class TableTransfer {
  private static final long POLL_MILLIS = 2;
  private static final int PIECE_BYTES = 512 << 10;

  /** Other tables' changes queue behind the pieces, so only a few are on their way at a time. */
  private static final int PIECES_UNAPPLIED = 3;

  /** A site that has stopped slows the transfer to one piece in this time, and no further. */
  private static final long PIECE_TIMEOUT_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * Once the replica has been late for this long, the snapshot is given up if a statement on the
   * source is waiting for it.
   */
  private static final long GIVE_WAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** The snapshot holds vacuum back, so it ends if capture takes no piece for this long. */
  private static final long STALL_NANOS = Duration.ofSeconds(30).toNanos();

  /** A schema change, or another request for a resync, has voided the token. */
  static final class OvertakenException extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** The snapshot was given up because the replica did not keep up. */
  static final class StalledException extends IOException {
    private static final long serialVersionUID = 1;

    StalledException(String reason) {
      super(reason);
    }
  }

  private final CaptureLoop captureLoop;
  private final TableResyncSource resyncSource;
  private final Table table;
  private final long token;
  private final Deque<Lsn> unapplied = new ArrayDeque<>();
  private OptionalLong lateSinceNanos = OptionalLong.empty();
  private long askedNanos = System.nanoTime();
  private long pieces;
  private Lsn lastPiece = Lsn.ZERO;
  private final AtomicLong rows = new AtomicLong();
  private volatile int percent;

  TableTransfer(CaptureLoop captureLoop, TableResyncSource resyncSource, Table table, long token) {
    this.captureLoop = captureLoop;
    this.resyncSource = resyncSource;
    this.table = table;
    this.token = token;
  }

  /** Returns an LSN that the last piece lies at or below. Capture may not have read it yet. */
  Lsn run(TableSnapshot snapshot) throws IOException, SQLException {
    CopyRowParser parser = new CopyRowParser(table, PIECE_BYTES, piece -> send(piece, snapshot));
    for (int next = 0; next < snapshot.pieces(); next++) {
      percent = 100 * next / snapshot.pieces();
      snapshot.read(next, parser);
    }
    parser.finish();
    return lastPiece;
  }

  long rows() {
    return rows.get();
  }

  int percent() {
    return percent;
  }

  private void send(ResyncPiece piece, TableSnapshot snapshot) throws IOException {
    try {
      if (unapplied.size() >= PIECES_UNAPPLIED) {
        awaitApplied(unapplied.removeFirst(), snapshot);
      }
      checkToken();
      SourceMessage.Piece logicalMessage = new SourceMessage.Piece(table.id(), token, pieces++);
      captureLoop.offer(logicalMessage, piece);
      lastPiece = resyncSource.announce(logicalMessage);
      unapplied.add(lastPiece);
      rows.addAndGet(piece instanceof ResyncPiece.Rows some ? some.rows().size() : 0);
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private void awaitApplied(Lsn piece, TableSnapshot snapshot)
      throws IOException, SQLException, InterruptedException {
    long began = System.nanoTime();
    lateSinceNanos = OptionalLong.of(lateSinceNanos.orElse(began));
    while (!captureLoop.read().covers(piece)) {
      if (System.nanoTime() - began > STALL_NANOS) {
        throw new StalledException("capture is throttled, or far behind the source");
      }
      pause(snapshot);
    }
    for (long read = System.nanoTime(); !captureLoop.durable().consistent().covers(piece); ) {
      if (System.nanoTime() - read > PIECE_TIMEOUT_NANOS) {
        return;
      }
      pause(snapshot);
    }
    if (System.nanoTime() - began <= PIECE_TIMEOUT_NANOS) {
      lateSinceNanos = OptionalLong.empty();
    }
  }

  private void pause(TableSnapshot snapshot)
      throws IOException, SQLException, InterruptedException {
    Thread.sleep(POLL_MILLIS);
    checkToken();
    long now = System.nanoTime();
    if (now - lateSinceNanos.orElse(now) > GIVE_WAY_NANOS
        && now - askedNanos > PIECE_TIMEOUT_NANOS) {
      askedNanos = now;
      if (snapshot.isWaitedFor()) {
        throw new StalledException(
            "the replica is stopped or slow, and a statement on the source was waiting for the snapshot");
      }
    }
  }

  private void checkToken() throws OvertakenException {
    if (!captureLoop.catalog().isResyncing(table.id(), token)) {
      throw new OvertakenException();
    }
  }
}
