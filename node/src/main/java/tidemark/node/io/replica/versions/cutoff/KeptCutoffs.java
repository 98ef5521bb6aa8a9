package tidemark.node.io.replica.versions.cutoff;

import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * The cut-offs that some copies keep, whether or not those admit readers just now, and those that
 * one of them has lost.
 */
public record KeptCutoffs(List<String> names, List<String> lost) {
  private static final Logger LOG = LoggerFactory.getLogger(KeptCutoffs.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  public static KeptCutoffs onAllSites(Config config) {
    return on(config.copies().stream().map(Copy::uri).toList());
  }

  /** A server that cannot be read counts as having none: the command that needs it will say so. */
  public static KeptCutoffs on(List<DatabaseUri> servers) {
    Set<String> names = new LinkedHashSet<>();
    Set<String> lost = new LinkedHashSet<>();
    for (DatabaseUri uri : servers) {
      Database database = Database.replica(uri);
      try (Scope scope = new Scope()) {
        Session session = database.open(scope, "cutoff").withNetworkTimeout(TIMEOUT);
        if (session.hasRelation("tidemark_data.cutoff")) {
          new CutoffTable(session)
              .named()
              .forEach(each -> (each.loss().isEmpty() ? names : lost).add(each.name()));
        }
      } catch (SQLException e) {
        LOG.debug("cannot read the cut-offs of {}", uri, e);
      }
    }
    return new KeptCutoffs(List.copyOf(names), List.copyOf(lost));
  }
}
