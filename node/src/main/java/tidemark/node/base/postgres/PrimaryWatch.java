package tidemark.node.base.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.election.PrimaryChoice;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.SourceUri;
import tidemark.node.base.task.Scope;

/**
 * Keeps asking all hosts in the source's URI which is the primary, for a {@link PrimaryChoice}.
 * What it finds holds for every connection that this process has or makes to those hosts.
 */
public final class PrimaryWatch {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryWatch.class);
  private static final long POLL_MILLIS = 400;
  private static final long REVIEW_MILLIS = 100;

  /** A "smart" shutdown waits for every session, so none is kept for ever. */
  private static final int POLLS_OF_A_SESSION = 100;

  private static final Map<String, String> TIMEOUTS =
      Map.of("connectTimeout", "2", "loginTimeout", "5", "socketTimeout", "5");

  /** Null on a standby. Any role may ask. */
  private static final String TIMELINE =
      "SELECT CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END";

  /** By the URI's address. */
  private static final Map<String, PrimaryWatch> RUNNING = new ConcurrentHashMap<>();

  private final DatabaseUri uri;
  private final List<DatabaseUri> hosts;

  /** Guarded by this object. */
  private final PrimaryChoice choice;

  private PrimaryWatch(DatabaseUri uri) {
    this.uri = uri;
    hosts = uri.eachHost();
    choice = new PrimaryChoice(hosts.size(), System.nanoTime());
  }

  /** Does nothing unless the URI lists several hosts. */
  public static void start(Scope scope, SourceUri source) {
    if (source instanceof DatabaseUri uri && uri.hasSeveralHosts()) {
      PrimaryWatch watch = new PrimaryWatch(uri);
      RUNNING.put(uri.address(), watch);
      scope.own(() -> RUNNING.remove(uri.address(), watch));
      for (int i = 0; i < watch.hosts.size(); i++) {
        int host = i;
        scope.spawn("watching " + watch.hosts.get(host), () -> watch.keepAsking(scope, host));
      }
      scope.spawn("following the source's primary", watch::keepReviewing);
    }
  }

  /** As {@link DatabaseUri#address}, with the hosts in the order in which to try them. */
  static Optional<String> orderedAddress(DatabaseUri uri) {
    return Optional.ofNullable(RUNNING.get(uri.address())).map(PrimaryWatch::address);
  }

  private synchronized String address() {
    return choice.order(System.nanoTime()).stream()
        .map(host -> hosts.get(host).address())
        .collect(Collectors.joining(","));
  }

  private void keepAsking(Scope parent, int host) throws InterruptedException {
    while (true) {
      Scope scope = parent.own(new Scope());
      try {
        // The password file may have changed.
        Session session =
            Database.source(uri.eachHost().get(host)).open(scope, "failover watch", TIMEOUTS);
        for (int poll = 0; poll < POLLS_OF_A_SESSION; poll++) {
          answered(host, Optional.ofNullable(session.texts(TIMELINE).get(0)));
          Thread.sleep(POLL_MILLIS);
        }
      } catch (SQLException e) {
        if (!Database.isUnavailable(e)) {
          refused(host);
        }
        Thread.sleep(POLL_MILLIS);
      } finally {
        parent.release(scope);
      }
    }
  }

  private synchronized void answered(int host, Optional<String> timeline) {
    if (timeline.isPresent()) {
      choice.answeredAsPrimary(host, Long.parseLong(timeline.get(), 16), System.nanoTime());
    } else {
      choice.answeredAsStandby(host, System.nanoTime());
    }
  }

  private synchronized void refused(int host) {
    choice.refused(host, System.nanoTime());
  }

  private void keepReviewing() throws InterruptedException {
    for (; ; Thread.sleep(REVIEW_MILLIS)) {
      for (int number : giveUp()) {
        DatabaseUri host = hosts.get(number);
        LOG.info("the source's host {} is silent, and another is the primary", host.address());
        AbortableSockets.abortAllTo(host);
      }
    }
  }

  private synchronized List<Integer> giveUp() {
    return choice.giveUp(System.nanoTime());
  }
}
