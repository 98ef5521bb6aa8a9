package tidemark.node.io.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.source.WalEvent;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * Checks the signature that the event trigger puts in a logical message's prefix. The secret is
 * read from the source at each connection, and is kept neither in the queues nor on the replica.
 * Only keepers store it.
 */
public final class MessageSignature {
  private static final int SIGNATURE_DIGITS = 64;

  private final Database database;
  private final String objectsSchema;
  private final String prefix;
  private final byte[] secret;

  /** The source is known to have had its secret when it wrote the WAL up to here. */
  private Lsn secretKeptUntil = Lsn.ZERO;

  private MessageSignature(Database database, String objectsSchema, String secret) {
    this.database = database;
    this.objectsSchema = objectsSchema;
    prefix = objectsSchema + "_";
    this.secret = secret.getBytes(UTF_8);
  }

  static MessageSignature read(Database database, Session session, String objectsSchema)
      throws SQLException {
    return new MessageSignature(database, objectsSchema, requireSecret(session, objectsSchema));
  }

  /** For WAL whose source is gone, so only for {@link #isSigned}. */
  public static MessageSignature kept(Database database, String objectsSchema, String secret) {
    return new MessageSignature(database, objectsSchema, secret);
  }

  public static String requireSecret(Session session, String objectsSchema) throws SQLException {
    Session checked = SlotProblems.checkSchema(session, objectsSchema);
    // On a replication connection, the driver sends each statement by itself.
    session.execute("BEGIN");
    Optional<String> secret =
        checked.first("SELECT " + objectsSchema + ".secret()", row -> row.getString(1));
    session.execute("COMMIT");
    return secret.orElseThrow(
        () -> SlotProblems.lost("the secret in " + objectsSchema + ".signing_secret"));
  }

  boolean isOn(WalEvent.LogicalMessage logicalMessage) throws SQLException {
    if (logicalMessage.prefix().equals(prefix + "unsigned")
        && !secretKeptUntil.covers(logicalMessage.at())) {
      requireSecretStill();
    }
    return isSigned(logicalMessage);
  }

  /** The same, without asking the source about a message that says that the secret is gone. */
  public boolean isSigned(WalEvent.LogicalMessage logicalMessage) {
    return isClaimedBy(logicalMessage.prefix())
        && matches(
            logicalMessage.prefix(),
            begin(logicalMessage.context().xid()).putString(logicalMessage.content(), UTF_8));
  }

  /**
   * Once the secret is gone, the event trigger can only write that it had something to say. Anyone
   * can write that too, so the source is asked. A lost secret never comes back.
   */
  private void requireSecretStill() throws SQLException {
    try (Scope scope = new Scope()) {
      Session session =
          database.open(scope, "check").withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT);
      Lsn written = session.lsn("SELECT pg_current_wal_insert_lsn()");
      requireSecret(session, objectsSchema);
      secretKeptUntil = written;
    }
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
