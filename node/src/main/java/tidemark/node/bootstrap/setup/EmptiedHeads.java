package tidemark.node.bootstrap.setup;

import java.io.IOException;
import java.sql.SQLException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.versions.head.HeadInstaller;
import tidemark.node.io.replica.versions.head.HeadLayout;
import tidemark.node.io.source.Source;

/**
 * While all tables are copied again there is no {@link Setup}, and so no gate that would install a
 * head which returns empty. This gives such a head the names of the source's tables.
 */
record EmptiedHeads(Config config, Source source, Setup previous) {

  void watch(Scope scope) {
    for (Site site : config.sites()) {
      for (DatabaseUri head : site.heads()) {
        scope.spawnQuietlyWithRetry(
            "watching the head at " + head, inner -> visit(inner, site, head));
      }
    }
  }

  private void visit(Scope scope, Site site, DatabaseUri head) throws IOException, SQLException {
    Session session = new Database("head", head).open(scope, "setup");
    if (!session.hasRelation("tidemark_data.head")) {
      HeadLayout layout =
          new HeadLayout(
              site, previous.plan(), previous.id(), previous.queues(), config.apply().evictAfter());
      HeadInstaller.holdNames(session, head, layout, source.inspect(scope, true).catalog());
    }
  }
}
