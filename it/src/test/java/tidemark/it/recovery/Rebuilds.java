package tidemark.it.recovery;

import java.util.List;
import tidemark.it.fixture.Replication;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** The steps that the tests of rebuilding share. */
final class Rebuilds {

  private Rebuilds() {}

  static void lose(List<Site.Server> servers) {
    servers.stream().map(Site.Server::postgres).filter(Postgres::isAlive).forEach(Postgres::halt);
    for (Site.Server server : servers) {
      server.wipe();
      server.postgres().restart();
    }
  }

  static Replication replicate(Database source, Site site, LocalCluster.Builder cluster) {
    return new Replication(source, site.heads().get(0).database(), cluster.start());
  }

  static LocalCluster.Builder cluster(String source, Site site) {
    return Replication.usual(LocalCluster.between(source, site))
        .channels(4)
        .set("queue.rollover", "1MB");
  }
}
