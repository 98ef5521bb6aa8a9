package tidemark.node.io.replica.cutoff;

import tidemark.core.Problem;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
      String name, String site, String lsn, String createdAt, String expiresAt, String state, long bytes) {}

  public static CutoffListing of(List<Site> sites) {
    List<Entry> entries = new ArrayList<>();
    List<Problem> problems = new ArrayList<>();
    for (Site site : sites) {
      List<Problem> refusals = new ArrayList<>();
      for (DatabaseUri uri : site.readerEndpoints()) {
        try (Scope scope = new Scope()) {
          entries.addAll(on(site, Database.replica(uri).open(scope, "cutoff").withNetworkTimeout(TIMEOUT)));
          refusals.clear();
          break;
        } catch (SQLException e) {
          refusals.add(Database.replica(uri).cannotUse(e));
        }
      }
      problems.addAll(refusals);
    }
    return new CutoffListing(entries, problems);
  }

  /** For each site that can show the cut-off of this name, its entry. */
  public List<Entry> readable(String name) {
    return entries.stream().filter(each -> each.name().equals(name) && each.state().equals("kept")).toList();
  }

  private static List<Entry> on(Site site, Session server) throws SQLException {
    server.call("SELECT tidemark.consistent_lsn()");
    return server.list(
        QUERY,
        row ->
            new Entry(row.getString(1), site.name(), row.getString(2), row.getString(3), row.getString(4), row.getString(5), row.getLong(6)));
  }
}
