package tidemark.core.source;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Optional;
import tidemark.core.log.Lsn;

/**
 * Sums up the changes of each transaction in a walsender's messages. {@code second-decoding.sql}
 * does the same on the source.
 */
public final class TransactionDigests {
  /** A commit record's two ends and its time, and the sum of its transaction's changes. */
  public record Digest(Lsn begin, Lsn end, long time, long changes) {
    /** {@code commit} is at the flags of a Commit message. */
    public static Digest of(ByteBuffer commit, long changes) {
      commit.get();
      return new Digest(
          new Lsn(commit.getLong()), new Lsn(commit.getLong()), commit.getLong(), changes);
    }
  }

  private final long largestChangeBytes;
  private final MessageDigest sha256;
  private long sum;

  /** A change with more bytes after its tag counts for nothing. */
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
      case 'B' -> sum = 0;
      case 'I', 'U', 'D', 'T' -> change(message, body);
      case 'C' -> {
        return Optional.of(Digest.of(body, sum));
      }
      default -> {
        // Each decoding has its own Relation messages, and the catalogs are compared with reports.
      }
    }
    return Optional.empty();
  }

  private void change(byte[] message, ByteBuffer body) {
    if (body.remaining() > largestChangeBytes) {
      return;
    }
    sha256.update(message, 1, Long.BYTES); // The LSN, so that the order counts.
    sha256.update((byte) PgOutput.tagOf(message));
    sha256.update(body);
    sum += ByteBuffer.wrap(sha256.digest()).getInt();
  }
}
