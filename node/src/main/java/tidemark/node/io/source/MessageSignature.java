package tidemark.node.io.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.sql.SQLException;
import tidemark.core.source.WalEvent;
import tidemark.node.base.postgres.Session;

/**
 * Checks the signature that {@code announce.sql} puts in a logical message's prefix. The secret is
 * read from the source at each connection, and is kept neither in the queues nor on the replica.
 */
final class MessageSignature {
  private static final int SIGNATURE_DIGITS = 64;

  private final String prefix;
  private final byte[] secret;

  private MessageSignature(String footprint, String secret) {
    prefix = footprint + "_";
    this.secret = secret.getBytes(UTF_8);
  }

  static MessageSignature read(Session session, String footprint) throws SQLException {
    return session
        .first("SELECT " + footprint + ".secret()", row -> row.getString(1))
        .map(secret -> new MessageSignature(footprint, secret))
        .orElseThrow(() -> SlotProblems.lost("the secret in " + footprint + ".signing_secret"));
  }

  boolean isOn(WalEvent.Notice notice) {
    return isClaimedBy(notice.prefix())
        && matches(
            notice.prefix(), begin(notice.context().xid()).putString(notice.content(), UTF_8));
  }

  /** The length of every signed prefix. */
  int prefixLength() {
    return prefix.length() + SIGNATURE_DIGITS;
  }

  /** Whether a message with this prefix claims to be one of Tidemark's logical messages. */
  boolean isClaimedBy(String messagePrefix) {
    return messagePrefix.startsWith(prefix);
  }

  /** To be given the content of a message of this transaction, and then to {@link #matches}. */
  Hasher begin(int xid) {
    return Hashing.sha256()
        .newHasher()
        .putBytes(secret)
        .putBytes(Longs.toByteArray(Integer.toUnsignedLong(xid)));
  }

  /** The hash is nested, as in HMAC, so that a signed logical message cannot be extended. */
  boolean matches(String messagePrefix, Hasher content) {
    Hasher outer = Hashing.sha256().newHasher().putBytes(secret);
    return messagePrefix.equals(prefix + outer.putBytes(content.hash().asBytes()).hash());
  }
}
