package tidemark.node.io.replica;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * A head's record of the servers of its site that were found promoted. While it has one, the head
 * cannot be opened, whatever ZooKeeper knows and whichever nodes are running. A copy has such a
 * record too, which a promotion without the configuration leaves for the gate.
 */
public final class PromotedPeers {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private PromotedPeers() {}

  /** Records the servers and ends any lease, in the caller's transaction. */
  public static void close(Session head, Collection<String> locations) throws SQLException {
    head.execute("SELECT FROM tidemark.consistent FOR UPDATE"); // As serve() does.
    record(head, locations);
    head.execute("DELETE FROM tidemark.serving; SELECT setval('tidemark.lease_end', 1)");
  }

  public static void record(Session server, Collection<String> locations) throws SQLException {
    server.call(
        "INSERT INTO tidemark_data.promoted_peer SELECT unnest(?::text[]) ON CONFLICT DO NOTHING",
        (Object) locations.toArray(String[]::new));
  }

  /**
   * Forgets the servers that have left the site or answer as not promoted, and returns the rest.
   */
  public static List<String> remaining(Session session, Site site) throws SQLException {
    List<String> remaining = new ArrayList<>();
    for (String location : session.texts("TABLE tidemark_data.promoted_peer")) {
      Optional<DatabaseUri> server =
          site.servers().stream().filter(each -> each.location().equals(location)).findAny();
      if (server.isPresent() && isPromoted(server.get()).orElse(true)) {
        remaining.add(location);
      } else {
        session.call("DELETE FROM tidemark_data.promoted_peer WHERE location = ?", location);
      }
    }
    return remaining;
  }

  /**
   * For a node that is about to end because this copy has been promoted. Returns whether no head of
   * the site goes on answering: a lease runs out by itself only if there is a spare.
   */
  public static boolean closeHeadsBeside(Copy promoted, Site site) {
    boolean reachedAll = true;
    for (DatabaseUri uri : promoted.behindHead() ? site.heads() : List.<DatabaseUri>of()) {
      try (Scope scope = new Scope()) {
        Session head = new Database("head", uri).open(scope, "close").withNetworkTimeout(TIMEOUT);
        if (!PromotedCheck.isPromoted(head) && head.hasRelation("tidemark_data.promoted_peer")) {
          head.execute("BEGIN");
          close(head, List.of(promoted.uri().location()));
          head.execute("COMMIT");
        }
      } catch (SQLException e) {
        reachedAll = false;
      }
    }
    return reachedAll
        || site.heads().size() > 1
        || site.copies().stream()
            .filter(copy -> copy.shard().equals(promoted.shard()))
            .allMatch(copy -> isPromoted(copy.uri()).orElse(false));
  }

  /** Empty if the server does not answer. */
  private static Optional<Boolean> isPromoted(DatabaseUri server) {
    try (Scope scope = new Scope()) {
      return Optional.of(
          PromotedCheck.isPromoted(
              Database.replica(server).open(scope, "check").withNetworkTimeout(TIMEOUT)));
    } catch (SQLException e) {
      return Optional.empty();
    }
  }
}
