package tidemark.node.io.replica;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/** The mark that {@code tidemark retire} leaves on each database of a site. */
public final class RetiredCheck {
  private static final Map<String, String> BRIEFLY =
      Map.of("loginTimeout", "3", "socketTimeout", "30");

  private RetiredCheck() {}

  /** Has the database refuse readers for good. One that is promoted or empty is left as it is. */
  public static void close(DatabaseUri server) throws SQLException {
    try (Scope scope = new Scope()) {
      Session session = Database.replica(server).open(scope, "retire", BRIEFLY);
      if (session.hasRelation("tidemark.serving")
          && !PromotedCheck.isPromoted(session)
          && !isRetired(session)) {
        session.execute(Sql.load(RetiredCheck.class, "retire-site.sql"));
      }
    }
  }

  /**
   * The sites that a start without any record leaves out: those that are retired, and those before
   * the first one in use that have been promoted.
   */
  public static List<Site> outOfUse(List<Site> sites) {
    List<Site> unused = new ArrayList<>();
    for (Site site : sites) {
      Copy first = site.copies().get(0);
      try (Scope scope = new Scope()) {
        Session session = Database.replica(first.uri()).open(scope, "check", BRIEFLY);
        if (isRetired(session)
            || (unused.size() == sites.indexOf(site)
                && PromotedCheck.isPromoted(session)
                && SwitchoverRecord.on(session).isEmpty()
                && PromotedPeers.closeHeadsBeside(first, site))) {
          unused.add(site);
        }
      } catch (SQLException | ProblemException e) {
        // The checks of the start report it.
      }
    }
    return unused;
  }

  public static Optional<Problem> problem(Session session, DatabaseUri uri) throws SQLException {
    return !isRetired(session)
        ? Optional.empty()
        : Optional.of(
            new Problem(
                uri + " belongs to a site that has been retired",
                "The database lacks all that has been committed since.",
                "Name a site that is in use."));
  }

  /** Whether all databases of a retired site answer, and are ready to be filled again. */
  public static boolean isEmptied(Site retired) {
    try (Scope scope = new Scope()) {
      for (DatabaseUri server : retired.servers()) {
        if (Database.replica(server)
            .open(scope, "check", BRIEFLY)
            .queryBoolean("SELECT to_regnamespace('tidemark') IS NOT NULL")) {
          return false;
        }
      }
      return true;
    } catch (SQLException | ProblemException e) {
      return false;
    }
  }

  /** False also if its first copy does not answer. */
  public static boolean isRetired(Site site) {
    try (Scope scope = new Scope()) {
      return isRetired(Database.replica(site.copies().get(0).uri()).open(scope, "check", BRIEFLY));
    } catch (SQLException | ProblemException e) {
      return false;
    }
  }

  private static boolean isRetired(Session session) throws SQLException {
    return session.hasRelation("tidemark_data.retired_site");
  }
}
