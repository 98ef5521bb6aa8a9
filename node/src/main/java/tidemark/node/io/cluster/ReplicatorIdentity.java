package tidemark.node.io.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.stream.Stream;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;

/**
 * Tells one replicator's nodes and commands from another's, by the databases that they write to.
 *
 * <p>A copy or a head belongs to one replicator, so two processes that name the same one belong
 * together. One in common is enough: nodes learn of an added or removed copy one restart at a time,
 * and the first databases still count when they have been retired. It needs no server to answer,
 * and it guards against mistakes only; TLS keeps attackers out.
 *
 * @param databases a hash of the address of each copy and head
 */
public record ReplicatorIdentity(List<Long> databases) {
  /** So that the first message on a link stays small. */
  private static final int MAX_SENT = 64;

  public static ReplicatorIdentity of(Config config) {

    return new ReplicatorIdentity(
        Stream.concat(
                config.topology().firstDatabases().stream(),
                config.servers().stream().map(DatabaseUri::location))
            .distinct()
            .map(address -> Hashing.farmHashFingerprint64().hashString(address, UTF_8).asLong())
            .toList());
  }

  public Message.Introduction introduction() {
    return new Message.Introduction(databases.stream().limit(MAX_SENT).toList());
  }

  boolean matches(Message.Introduction caller) {
    return caller.databases().stream().anyMatch(databases::contains);
  }
}
