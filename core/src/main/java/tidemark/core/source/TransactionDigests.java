package tidemark.core.source;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.log.Lsn;

/**
 * Sums up the changes in a walsender's messages, so that a transaction has the same digest whether
 * it was streamed or not. {@code second-decoding.sql} does the same on the source.
 */
public final class TransactionDigests {
  /** A commit record's two ends and its time, and the sum of its transaction's changes. */
  public record Digest(Lsn begin, Lsn end, long time, long changes) {
    /** {@code commit} is at the flags of a Commit or Stream Commit message. */
    public static Digest of(ByteBuffer commit, long changes) {
      commit.get();
      return new Digest(
          new Lsn(commit.getLong()), new Lsn(commit.getLong()), commit.getLong(), changes);
    }
  }

  private final long largestChangeBytes;
  private final MessageDigest sha256;

  /** By transaction and savepoint. */
  private final Map<Integer, NavigableMap<Integer, Long>> streamed = new HashMap<>();

  private boolean inStream;
  private int streamedXid;
  private long unstreamed;

  /** A change with more bytes after its tag and transaction id counts for nothing. */
  public TransactionDigests(long largestChangeBytes) {
    this.largestChangeBytes = largestChangeBytes;
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns its transaction's digest if the message is a commit. */
  public Optional<Digest> add(byte[] message) {
    int tag = PgOutput.tagOf(message);
    if (tag == 0) {
      return Optional.empty();
    }
    ByteBuffer body = ByteBuffer.wrap(message).position(PgOutput.BODY_OFFSET);
    switch (tag) {
      case 'B' -> unstreamed = 0;
      case 'S' -> {
        inStream = true;
        streamedXid = body.getInt();
      }
      case 'E' -> inStream = false;
      case 'I', 'U', 'D', 'T' -> change(message, body);
      case 'A' -> abort(body.getInt(), body.getInt());
      case 'C' -> {
        return Optional.of(Digest.of(body, unstreamed));
      }
      case 'c' -> {
        Map<Integer, Long> sums = streamed.remove(body.getInt());
        long sum = sums == null ? 0 : sums.values().stream().mapToLong(Long::longValue).sum();
        return Optional.of(Digest.of(body, sum));
      }
      default -> {
        // Each decoding has its own Relation messages, and the catalogs are compared with reports.
      }
    }
    return Optional.empty();
  }

  private void change(byte[] message, ByteBuffer body) {
    int savepoint = inStream ? body.getInt() - streamedXid : 0;
    if (body.remaining() > largestChangeBytes) {
      return;
    }
    sha256.update(message, 1, Long.BYTES); // The LSN, so that the order counts.
    sha256.update((byte) PgOutput.tagOf(message));
    sha256.update(body);
    long hash = ByteBuffer.wrap(sha256.digest()).getInt();
    if (inStream) {
      streamed
          .computeIfAbsent(streamedXid, unused -> new TreeMap<>())
          .merge(savepoint, hash, Long::sum);
    } else {
      unstreamed += hash;
    }
  }

  private void abort(int xid, int subXid) {
    if (xid == subXid) {
      streamed.remove(xid);
    } else if (streamed.containsKey(xid)) {
      streamed.get(xid).tailMap(subXid - xid).clear();
    }
  }
}
