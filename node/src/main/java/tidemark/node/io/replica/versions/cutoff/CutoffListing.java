package tidemark.node.io.replica.versions.cutoff;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.Problem;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * The cut-offs and pins that the readers of some sites have.
 *
 * @param problems why the other sites did not answer
 */
public record CutoffListing(List<Entry> entries, List<Problem> problems) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String QUERY =
      "SELECT name, lsn, to_char(created_at, %1$s), to_char(expires_at, %1$s), state, bytes FROM tidemark.cutoffs"
          .formatted("'YYYY-MM-DD\"T\"HH24:MI:SS\"Z\"'");

  /** A row of a site's view {@code tidemark.cutoffs}. */
  public record Entry(
      String name,
      String site,
      String lsn,
      String createdAt,
      String expiresAt,
      String state,
      long bytes) {}

  public static CutoffListing of(List<Site> sites) {
    List<Entry> entries = new ArrayList<>();
    List<Problem> problems = new ArrayList<>();
    for (Site site : sites) {
      try (Scope scope = new Scope()) {
        entries.addAll(on(site, connect(scope, site).withNetworkTimeout(TIMEOUT)));
      } catch (SQLException e) {
        problems.add(
            new Problem(
                "cannot read site " + site.name(),
                Database.firstLine(e),
                "See \"tidemark status\"."));
      }
    }
    return new CutoffListing(entries, problems);
  }

  /** A session on the site's server, or on the head that answers. */
  public static Session connect(Scope scope, Site site) throws SQLException {
    List<SQLException> refusals = new ArrayList<>();
    for (DatabaseUri uri : site.readerEndpoints()) {
      try {
        Session session = Database.replica(uri).open(scope, "reader").withNetworkTimeout(TIMEOUT);
        session.call("SELECT tidemark.consistent_lsn()");
        return session.withNetworkTimeout(Duration.ZERO);
      } catch (SQLException e) {
        refusals.add(e);
      }
    }
    throw refusals.get(0);
  }

  /** For each site that can show the cut-off of this name, its entry. */
  public List<Entry> readable(String name) {
    return entries.stream()
        .filter(each -> each.name().equals(name) && each.state().equals("kept"))
        .toList();
  }

  private static List<Entry> on(Site site, Session server) throws SQLException {
    return server.list(
        QUERY,
        row ->
            new Entry(
                row.getString(1),
                site.name(),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getString(5),
                row.getLong(6)));
  }
}
