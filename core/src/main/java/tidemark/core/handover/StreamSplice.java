package tidemark.core.handover;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;
import tidemark.core.source.WalEvent;

/**
 * Joins the messages of successive decoders into one stream, in which each commit appears once. A
 * decoder may begin at or before {@link #delivered}; the commits that it repeats are dropped.
 */
public final class StreamSplice {
  /** A commit message has its flags and the commit record's start before the record's end. */
  private static final int COMMIT_END_OFFSET = 1 + Long.BYTES;

  private enum Place {
    BETWEEN_TRANSACTIONS,
    IN_COMMITTED,
    IN_REPEATED,
    IN_STREAMED_BLOCK
  }

  private final Set<Integer> streamed = new TreeSet<>();
  private Place place = Place.BETWEEN_TRANSACTIONS;
  private long delivered;

  public StreamSplice(Lsn start) {
    delivered = start.bits();
  }

  /**
   * Takes the current decoder's next message, and returns what to pass on in its place, or null.
   */
  public byte[] pass(byte[] message) {
    int tag = PgOutput.tagOf(message);
    if (place == Place.IN_REPEATED) {
      place = tag == 'C' ? Place.BETWEEN_TRANSACTIONS : place;
      return message[0] == 'k' ? withoutPosition(message) : null;
    }
    switch (tag) {
      case 'B' -> {
        // A walsender, too, skips the commits whose records begin before its start.
        boolean repeated = body(message).getLong() < delivered;
        place = repeated ? Place.IN_REPEATED : Place.IN_COMMITTED;
        return repeated ? null : message;
      }
      case 'C' -> {
        place = Place.BETWEEN_TRANSACTIONS;
        advance(body(message).getLong(PgOutput.BODY_OFFSET + COMMIT_END_OFFSET));
      }
      case 'S' -> {
        place = Place.IN_STREAMED_BLOCK;
        streamed.add(body(message).getInt());
      }
      case 'E' -> place = Place.BETWEEN_TRANSACTIONS;
      case 'c' -> {
        return streamedCommit(message);
      }
      case 'A' -> {
        ByteBuffer body = body(message);
        int xid = body.getInt();
        if (body.getInt() == xid) {
          streamed.remove(xid);
        }
      }
      default -> {
        if (message[0] == 'k' && place != Place.IN_COMMITTED) {
          advance(ByteBuffer.wrap(message).getLong(1));
        }
      }
    }
    return message;
  }

  private byte[] streamedCommit(byte[] message) {
    ByteBuffer body = body(message);
    int xid = body.getInt();
    streamed.remove(xid);
    body.get(); // The flags.
    if (body.getLong() < delivered) {
      return abort(xid);
    }
    advance(body.getLong());
    return message;
  }

  /** Such a keepalive may still ask for a reply, but its LSN means nothing inside a transaction. */
  private byte[] withoutPosition(byte[] keepalive) {
    return ByteBuffer.wrap(keepalive.clone()).putLong(1, delivered).array();
  }

  /** Whether another decoder may go on from here: no transaction or block is partly passed on. */
  public boolean canCut() {
    return place == Place.BETWEEN_TRANSACTIONS;
  }

  /**
   * Ends the current decoder's stream. Returns rollbacks of the open transactions that it has
   * streamed, since the next decoder sends those again from their beginning.
   */
  public List<byte[]> cut() {
    if (!canCut()) {
      throw new IllegalStateException("the stream is " + place);
    }
    List<byte[]> rollbacks = new ArrayList<>();
    streamed.forEach(xid -> rollbacks.add(abort(xid)));
    streamed.clear();
    return rollbacks;
  }

  /** Whether a large transaction is open, of which some changes have been passed on. */
  public boolean isStreaming() {
    return !streamed.isEmpty();
  }

  /** Every commit whose record begins below this LSN has been passed on, and no other. */
  public Lsn delivered() {
    return new Lsn(delivered);
  }

  private void advance(long lsn) {
    delivered = Math.max(delivered, lsn);
  }

  private static byte[] abort(int xid) {
    return PgOutput.abort(new WalEvent.Context(xid, 0));
  }

  private static ByteBuffer body(byte[] message) {
    return ByteBuffer.wrap(message).position(PgOutput.BODY_OFFSET);
  }
}
