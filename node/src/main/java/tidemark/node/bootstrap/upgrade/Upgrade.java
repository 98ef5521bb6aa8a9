package tidemark.node.bootstrap.upgrade;

import java.sql.SQLException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.NotUpgradedException;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * A node's threads that upgrade ZooKeeper and each copy and head. They sleep until the node meets
 * an older format, so a server that was down, or comes back from a backup, is upgraded then.
 */
public final class Upgrade {
  private static final Logger LOG = LoggerFactory.getLogger(Upgrade.class);

  /** The roles that meet a store which cannot be upgraded try many times a second. */
  private static final long PAUSE_MILLIS = 1000;

  private final Config config;
  private final ZooKeeperSession zooKeeper;
  private final Task clearance;
  private boolean isCleared;

  /** The {@code clearance} runs once before anything is changed, and fails if nothing may be. */
  public Upgrade(Config config, ZooKeeperSession zooKeeper, Task clearance) {
    this.config = config;
    this.zooKeeper = zooKeeper;
    this.clearance = clearance;
  }

  public void start(Scope scope) {
    whenNeeded(scope, "upgrading the state", unused -> upgradeStateIfDue());
    for (Site site : config.sites()) {
      for (DatabaseUri server : site.servers()) {
        whenNeeded(scope, "upgrading " + server, attempt -> upgrade(attempt, site, server));
      }
    }
  }

  /**
   * For a node with an older data directory, before its roles start. During an initial sync nothing
   * in ZooKeeper tells its format.
   */
  public void begin() throws InterruptedException {
    new Retry("upgrading the state")
        .run(
            unused -> {
              clear();
              new StateUpgrade(zooKeeper).run();
            });
    NotUpgradedException.reportSighting();
  }

  private static void whenNeeded(Scope scope, String subject, Retry.Work work) {
    Retry retry = new Retry(subject);
    scope.spawn(
        "upgrade",
        () -> {
          for (long sightings = 0; ; Thread.sleep(PAUSE_MILLIS)) {
            sightings = NotUpgradedException.awaitSightingAfter(sightings);
            retry.run(work);
          }
        });
  }

  private synchronized void clear() throws Exception {
    if (!isCleared) {
      clearance.run();
      isCleared = true;
    }
  }

  private void upgradeStateIfDue() throws Exception {
    StateUpgrade state = new StateUpgrade(zooKeeper);
    if (state.isDue()) {
      clear();
      state.run();
    }
  }

  private void upgrade(Scope scope, Site site, DatabaseUri server) throws Exception {
    Optional<ServerUpgrade> due;
    try {
      due = ServerUpgrade.ifDue(scope, server, "upgrade");
    } catch (SQLException | ProblemException e) {
      LOG.debug("cannot tell the format of {}", server, e);
      return; // The role that needs it reports that, and meets the format when it is back.
    }
    if (due.isEmpty() || due.get().isPromoted()) {
      return;
    }
    clear();
    Optional<String> own = new StateUpgrade(zooKeeper).replicator();
    if (own.isPresent() ? !own.get().equals(due.get().replicator()) : due.get().isBeingFed()) {
      throw new ProblemException(
          server + " belongs to another Tidemark, of an older release",
          "",
          "Check the URI, or stop that one.");
    }
    SiteUpgrade.survey(site.servers(), "upgrade").requireNoPromotion();
    due.get().run(config.apply().evictAfter());
  }
}
