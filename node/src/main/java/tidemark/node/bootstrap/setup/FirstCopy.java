package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.capture.Admissions;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.CatalogVersions;

/** A copy that is being prepared, and the attempt that may do so. */
record FirstCopy(Copy copy, Installation installation, Installation.Stored stored) {
  /** Stamps each, and points it at the start of the set-up's queues. */
  static void attach(
      Config config,
      List<FirstCopy> targets,
      Setup setup,
      ZooKeeperSession zooKeeper,
      Leadership leadership)
      throws Exception {
    long attempt = StoredAdmissions.begin(config, zooKeeper, leadership);
    Admissions admissions = StoredAdmissions.read(zooKeeper);
    for (FirstCopy target : targets) {
      StoredAdmissions.stamp(target.installation.session(), target.stored, admissions, attempt);
      target.keepUnwaited();
      target.installation.attach(
          target.stored,
          Json.write(setup),
          setup.queues(),
          target.copy.shard().channels(setup.channels()),
          setup.start());
    }
  }

  /**
   * New queues lack the resyncs of the earlier ones. So another shard may find a table closed at an
   * LSN that the site has published, and must not open below that.
   */
  private void keepUnwaited() throws SQLException {
    Optional<Lsn> consistent = installation.consistent();
    if (consistent.isPresent()) {
      TimedLsn reached = new TimedLsn(consistent.get(), 0);
      installation.raiseUnwaited(
          new CatalogVersions(installation.session()).lastWhole(reached).lsn());
    }
  }
}
