package tidemark.node.role.gate.publish;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.controller.HeadEvent;
import tidemark.node.Json;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.versions.head.HeadLayout;

/**
 * What lets a head answer without a gate. A site's only head needs nothing for that, and any other
 * only its witnesses. It is kept in ZooKeeper, since the head and its copies may leave the file and
 * go on running.
 *
 * @param head how to connect to it, without any password
 * @param copies the locations of those that it may read
 * @param witnesses the locations of those that it is sure to ask once no gate renews its lease
 * @param copyServers see {@link CopyServers#askedByHead}
 */
record EndlessLease(
    Map<String, String> head,
    List<String> copies,
    List<String> witnesses,
    ServerIdentity headServer,
    Map<String, String> copyServers) {
  static final EndlessLease NONE =
      new EndlessLease(Map.of(), List.of(), List.of(), ServerIdentity.UNKNOWN, Map.of());

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  EndlessLease {
    // Format 6 has none of these.
    witnesses = witnesses == null ? List.of() : witnesses;
    headServer = headServer == null ? ServerIdentity.UNKNOWN : headServer;
    copyServers = copyServers == null ? Map.of() : copyServers;
  }

  static EndlessLease of(DatabaseUri head, Site site) {
    Map<String, String> keywords = new TreeMap<>(head.keywords());
    keywords.keySet().removeAll(List.of("password", "sslpassword"));
    List<String> copies = site.copies().stream().map(copy -> copy.uri().location()).toList();
    return new EndlessLease(
        keywords,
        copies,
        site.heads().size() > 1 ? copies : List.of(),
        ServerIdentity.UNKNOWN,
        Map.of());
  }

  /** The same lease, with the servers that have its addresses. */
  EndlessLease on(ServerIdentity server, Map<String, String> asked) {
    Map<String, String> ofCopies = new TreeMap<>(asked);
    ofCopies.keySet().retainAll(copies);
    return new EndlessLease(head, copies, witnesses, server, ofCopies);
  }

  /** What holds while its holder may go by either this lease or the next. */
  EndlessLease or(EndlessLease next) {
    return new EndlessLease(
        next.head,
        Stream.concat(copies.stream(), next.copies.stream()).distinct().toList(),
        witnesses.stream().filter(next.witnesses::contains).toList(),
        headServer,
        copyServers);
  }

  /**
   * For a ZooKeeper that is new: the lease that the copies were last fenced for. A head is of no
   * use without a copy, so this fails if none answers.
   */
  static EndlessLease foundOnCopies(Scope parent, Site site) throws SQLException {
    List<SQLException> failures = new ArrayList<>();
    for (Copy copy : site.copies()) {
      try (Scope scope = parent.own(new Scope())) {
        Session session = open(scope, Database.replica(copy.uri()));
        Optional<String> found =
            session.hasRelation("tidemark_data.shard")
                ? session.first(
                    "SELECT only_head FROM tidemark_data.shard", row -> row.getString(1))
                : Optional.empty();
        if (found.isPresent()) {
          return Json.read(found.get(), EndlessLease.class);
        }
      } catch (SQLException e) {
        failures.add(e);
      }
    }
    if (failures.size() == site.copies().size()) {
      throw failures.get(0);
    }
    return NONE;
  }

  /** Another server may have had that address when it got the lease. */
  boolean isHeldAt(DatabaseUri uri) {
    return !equals(NONE) && holder().isSameDatabase(uri);
  }

  boolean isHeldBy(DatabaseUri uri, ServerIdentity server) {
    return isHeldAt(uri) && !server.isKnownToDifferFrom(headServer);
  }

  private DatabaseUri holder() {
    return new DatabaseUri(head);
  }

  /** Empty if there is no other holder. */
  Optional<HeadEvent.FormerHead> formerHead(Site site, DatabaseUri next, ServerIdentity server) {
    if (equals(NONE) || isHeldBy(next, server)) {
      return Optional.empty();
    }
    return Optional.of(
        new HeadEvent.FormerHead(
            holder().location(),
            of(next, site).copies().containsAll(copies),
            site.copies().stream()
                .filter(copy -> witnesses.contains(copy.uri().location()))
                .map(Copy::name)
                .toList(),
            site.copies().stream()
                .filter(copy -> copyServers.containsKey(copy.uri().location()))
                .collect(
                    Collectors.toMap(Copy::name, copy -> copyServers.get(copy.uri().location())))));
  }

  /** Has the holder stand by for the head with this epoch. Returns whether it answers no more. */
  boolean end(Scope scope, HeadLayout layout, long epoch) throws SQLException {
    DatabaseUri uri =
        layout.site().heads().stream().filter(holder()::isSameDatabase).findAny().orElse(holder());
    Session session = open(scope, new Database("head", uri));
    if (ServerIdentity.of(session).isKnownToDifferFrom(headServer)) {
      return false;
    }
    if (!session.hasRelation("tidemark_data.head")
        || session.queryBoolean(
            "SELECT replicator <> ? FROM tidemark_data.head", layout.replicator())) {
      return true;
    }
    // The raised token shuts out a gate that would still renew the lease. Epochs of other queues
    // cannot be compared with this one.
    session.call(
        "WITH other AS (UPDATE tidemark_data.head SET queues = ? WHERE queues <> ? RETURNING 1)"
            + " UPDATE tidemark.consistent SET epoch = 0, gate_token = 0 FROM other;"
            + " UPDATE tidemark.consistent SET gate_token = greatest(gate_token, ?); SELECT tidemark_data.stand_by(?)",
        layout.queues(),
        layout.queues(),
        epoch,
        epoch);
    return session.queryBoolean("SELECT NOT EXISTS (SELECT FROM tidemark.serving)");
  }

  /** Whether an operator has said on the new head that the holder is shut down. */
  boolean isConfirmedOver(Scope scope, DatabaseUri newHead) throws SQLException {
    return open(scope, new Database("head", newHead))
        .queryBoolean("SELECT shut_down = ? FROM tidemark_data.head", holder().location());
  }

  private static Session open(Scope scope, Database database) throws SQLException {
    String seconds = Long.toString(TIMEOUT.toSeconds());
    return database.open(
        scope, "former head", Map.of("loginTimeout", seconds, "socketTimeout", seconds));
  }
}
