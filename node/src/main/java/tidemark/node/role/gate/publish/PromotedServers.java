package tidemark.node.role.gate.publish;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.role.gate.term.LeaderTerm;

/**
 * The heads and copies of a site that were last found promoted. While there is one, no head of the
 * site may serve: it would answer without the promoted database's writes. They are recorded in
 * ZooKeeper, since they may be down when the next gate starts.
 */
public final class PromotedServers {
  record Stored(Set<String> locations) {}

  private final LeaderTerm term;
  private final Site site;
  private final String path;
  private final Set<String> locations = ConcurrentHashMap.newKeySet();
  private Stored stored;

  public PromotedServers(LeaderTerm term, Site site) throws Exception {
    this.term = term;
    this.site = site;
    path = Znodes.ofSite(Znodes.PROMOTED, site.name());
    stored = new Stored(Set.of());
    if (!site.heads().isEmpty()) {
      stored = term.zooKeeper().read(path, Stored.class).orElse(stored);
    }
    site.servers().stream()
        .map(DatabaseUri::location)
        .filter(stored.locations()::contains)
        .forEach(locations::add);
  }

  Set<String> locations() {
    return Set.copyOf(locations);
  }

  void found(DatabaseUri server) throws Exception {
    found(server.location());
  }

  void found(String location) throws Exception {
    if (!site.heads().isEmpty()) {
      locations.add(location);
      store();
    }
  }

  /** For a server that has answered, and is not promoted, or no longer. */
  void foundUnpromoted(DatabaseUri server) throws Exception {
    if (locations.remove(server.location())) {
      store();
    }
  }

  private synchronized void store() throws Exception {
    Stored next = new Stored(locations());
    if (!next.equals(stored)) {
      term.leadership().write(path, next);
      stored = next;
    }
  }
}
