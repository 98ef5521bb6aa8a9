package tidemark.node.role.gate.rebuild;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Shard;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.CatalogVersions;

/**
 * A site that waits for closed tables could publish nothing of a copy that is filled while one is
 * closed. So a copy that has the site's published state is left as it is until they have opened. A
 * promotion then still finds every table.
 */
record WholeStateCheck(Site site, String replicator) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** To be asked before the copy is emptied for a state that has closed tables. */
  boolean forbidsEmptying(Scope parent, Copy copy) throws SQLException {
    try (Scope scope = parent.own(new Scope())) {
      Optional<Lsn> published = published(scope);
      return isWholeAt(scope, copy, published) && otherShardsMayBeWholeAt(scope, copy, published);
    }
  }

  /** Empty if no head answers, so that it may be any LSN. */
  private Optional<Lsn> published(Scope scope) {
    Optional<Lsn> published = Optional.empty();
    for (DatabaseUri endpoint : site.readerEndpoints()) {
      try {
        Session session = open(scope, endpoint);
        Lsn own =
            session.hasRelation("tidemark.consistent")
                ? new Lsn(session.number("SELECT coalesce(max(lsn), 0) FROM tidemark.consistent"))
                : Lsn.ZERO;
        published = Optional.of(published.orElse(Lsn.ZERO).max(own));
      } catch (SQLException e) {
        // Another head may answer.
      }
    }
    return published;
  }

  private boolean otherShardsMayBeWholeAt(Scope scope, Copy asking, Optional<Lsn> lsn) {
    Set<Shard> whole = new HashSet<>(Set.of(asking.shard()));
    for (Copy copy : site.copies()) {
      try {
        if (!whole.contains(copy.shard()) && isWholeAt(scope, copy, lsn)) {
          whole.add(copy.shard());
        }
      } catch (SQLException | ProblemException e) {
        whole.add(copy.shard()); // It may come back with that state.
      }
    }
    return whole.size() == site.shards();
  }

  /** Without an LSN, whether the copy's oldest state is whole. */
  private boolean isWholeAt(Scope scope, Copy copy, Optional<Lsn> published) throws SQLException {
    Installation held = new Installation(open(scope, copy.uri()));
    if (held.stored()
        .filter(it -> it.id().equals(replicator) && it.setup().isPresent())
        .isEmpty()) {
      return false;
    }
    Lsn floor = held.floor();
    Lsn lsn = published.orElse(floor);
    return lsn.covers(floor)
        && held.applied().covers(lsn)
        && !new CatalogVersions(held.session()).readableAt(lsn).holdsSites();
  }

  private static Session open(Scope scope, DatabaseUri server) throws SQLException {
    return Database.replica(server).open(scope, "check").withNetworkTimeout(TIMEOUT);
  }
}
