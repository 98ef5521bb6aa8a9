package tidemark.node.role.capture;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import tidemark.core.capture.ResyncPiece;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Site;
import tidemark.node.io.source.TableResyncSource;
import tidemark.node.io.source.TableSnapshot;

/**
 * Sends the pieces that are read in one snapshot through the queues, as fast as the replica takes
 * them. A replica that does not take them must not keep that snapshot open on the source, so the
 * sender then gives up.
 */
final class PieceSender {
  private static final long POLL_MILLIS = 2;

  /** Other tables' changes queue behind the pieces, so only a few are on their way at a time. */
  private static final int PIECES_UNAPPLIED = 3;

  /** While a site waits for the table anyway, more pieces may be on their way, up to this size. */
  private static final long AWAITED_BYTES_UNAPPLIED = 12 << 20;

  private record Unapplied(Lsn commit, long bytes) {}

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
  private final TableSnapshot snapshot;
  private final List<Site> sites;
  private final Deque<Unapplied> unapplied = new ArrayDeque<>();
  private long unappliedBytes;
  private OptionalLong lateSinceNanos = OptionalLong.empty();
  private long askedNanos = System.nanoTime();
  private long pieces;

  PieceSender(
      CaptureLoop captureLoop,
      TableResyncSource resyncSource,
      TableSnapshot snapshot,
      List<Site> sites) {
    this.captureLoop = captureLoop;
    this.resyncSource = resyncSource;
    this.snapshot = snapshot;
    this.sites = sites;
  }

  /** Returns an LSN that the piece lies at or below. */
  synchronized Lsn send(int table, long token, ResyncPiece piece) throws IOException {
    SourceMessage.Piece message = new SourceMessage.Piece(table, token, pieces++);
    try {
      long waiting =
          captureLoop.catalog().holdsSitesFor(table)
              ? sites.stream().filter(Site::waitsForClosedTables).count()
              : 0;
      long room = waiting > 0 ? AWAITED_BYTES_UNAPPLIED : 0;
      while (unapplied.size() >= PIECES_UNAPPLIED && unappliedBytes >= room) {
        // If all sites wait, a backlog of pieces delays nothing, and the snapshot ends sooner.
        boolean mayQueue = waiting == sites.size() && !captureLoop.areQueuesHalfFull();
        awaitTaken(unapplied.getFirst().commit(), mayQueue, message);
        unappliedBytes -= unapplied.removeFirst().bytes();
      }
      checkToken(message);
      captureLoop.offer(message, piece);
      unapplied.add(new Unapplied(resyncSource.announce(message), piece.heapBytes()));
      unappliedBytes += unapplied.getLast().bytes();
      return unapplied.getLast().commit();
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /** Waits until capture has read the piece, and unless it {@code mayQueue}, for the replica. */
  private void awaitTaken(Lsn piece, boolean mayQueue, SourceMessage.Piece next)
      throws IOException, SQLException, InterruptedException {
    long began = System.nanoTime();
    lateSinceNanos = OptionalLong.of(lateSinceNanos.orElse(began));
    while (!captureLoop.read().covers(piece)) {
      if (System.nanoTime() - began > STALL_NANOS) {
        throw new StalledException("capture is throttled, or far behind the source");
      }
      pause(next);
    }
    for (long read = System.nanoTime();
        !mayQueue && !captureLoop.durable().consistent().covers(piece); ) {
      if (System.nanoTime() - read > PIECE_TIMEOUT_NANOS) {
        return;
      }
      pause(next);
    }
    if (System.nanoTime() - began <= PIECE_TIMEOUT_NANOS) {
      lateSinceNanos = OptionalLong.empty();
    }
  }

  private void pause(SourceMessage.Piece next)
      throws IOException, SQLException, InterruptedException {
    Thread.sleep(POLL_MILLIS);
    checkToken(next);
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

  private void checkToken(SourceMessage.Piece piece) throws OvertakenException {
    if (!captureLoop.catalog().isResyncing(piece.table(), piece.token())) {
      throw new OvertakenException();
    }
  }
}
