package tidemark.node.role.gate.publish;

import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.Optional;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.role.gate.term.LeaderTerm;

/**
 * Publishes nothing on a single server while another that had its address may still be open. That
 * one answers without a gate, so it would show readers less if it got the address back.
 */
final class FormerServerCheck {
  /** The server on which the site was last published. */
  record Stored(String location, ServerIdentity server) {}

  private static final String REQUEST =
      "another server had this address (data directory %s on %s), and may still answer with an old state;"
          + " once that one is stopped or has been restarted, run on the new one:"
          + " BEGIN READ WRITE; SELECT setval('tidemark_data.vouched', %d); COMMIT";

  private final LeaderTerm term;
  private final String location;
  private final String path;

  /** Is asked for once only, so that an operator's word cannot come back with a disk. */
  private long number = newNumber();

  /** What this gate has last read or written. With it, a server reopens without ZooKeeper. */
  private Optional<Stored> known = Optional.empty();

  FormerServerCheck(LeaderTerm term, Copy copy) {
    this.term = term;
    location = copy.uri().location();
    path = Znodes.ofSite(Znodes.SINGLE_SERVERS, copy.site());
  }

  void require(Session session, ServerIdentity server) throws Exception {
    Stored own =
        new Stored(
            location, new ServerIdentity(server.machine(), server.host(), server.directory(), 0));
    if (known.equals(Optional.of(own))) {
      return;
    }
    known = Optional.empty();
    ZooKeeperSession.Versioned<Stored> recorded =
        term.zooKeeper().readOrCreate(path, own, Stored.class);
    ServerIdentity former = recorded.value().server();
    if (recorded.value().location().equals(location)
        && server.isKnownToDifferFrom(former)
        && !session.queryBoolean(
            "SELECT pg_sequence_last_value('tidemark_data.vouched') = ?", number)) {
      throw new SQLException(REQUEST.formatted(former.directory(), former.host(), number), "40001");
    }
    if (!recorded.value().equals(own)) {
      term.leadership().replace(path, recorded.version(), own);
      number = newNumber();
    }
    known = Optional.of(own);
  }

  private static long newNumber() {
    return 1 + (new SecureRandom().nextLong() >>> 16);
  }
}
