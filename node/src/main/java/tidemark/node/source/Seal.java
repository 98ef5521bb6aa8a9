package tidemark.node.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.sql.SQLException;
import tidemark.core.source.Event;
import tidemark.node.postgres.Session;

/**
 * Checks the signature that {@code announce.sql} puts in a notice's prefix. The secret is read from
 * the source at each connection, and is kept neither in the queues nor on the replica.
 */
final class Seal {
  private final String prefix;
  private final byte[] secret;

  private Seal(String footprint, String secret) {
    prefix = footprint + "_";
    this.secret = secret.getBytes(UTF_8);
  }

  static Seal read(Session session, String footprint) throws SQLException {
    return session
        .first("SELECT " + footprint + ".secret()", row -> row.getString(1))
        .map(secret -> new Seal(footprint, secret))
        .orElseThrow(() -> SlotProblems.lost("the secret in " + footprint + ".signing_secret"));
  }

  /** The hash is nested, as in HMAC, so that a signed notice cannot be extended. */
  boolean isOn(Event.Notice notice) {
    if (!notice.prefix().startsWith(prefix)) {
      return false;
    }
    byte[] inner =
        Hashing.sha256()
            .newHasher()
            .putBytes(secret)
            .putBytes(Longs.toByteArray(Integer.toUnsignedLong(notice.context().xid())))
            .putString(notice.content(), UTF_8)
            .hash()
            .asBytes();
    return notice
        .prefix()
        .equals(prefix + Hashing.sha256().newHasher().putBytes(secret).putBytes(inner).hash());
  }
}
