package tidemark.node.bootstrap.upgrade;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import tidemark.core.ProblemException;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;

/**
 * Those of a site's servers that answer, and are in an older format.
 *
 * @param promoted those that the older release has begun to promote
 * @param outdated the others
 */
public record SiteUpgrade(List<DatabaseUri> promoted, List<DatabaseUri> outdated) {
  /** It changes nothing. */
  public static SiteUpgrade survey(List<DatabaseUri> servers, String purpose) throws Exception {
    SiteUpgrade site = new SiteUpgrade(new CopyOnWriteArrayList<>(), new CopyOnWriteArrayList<>());
    try (Scope scope = new Scope()) {
      List<Task> tasks =
          servers.stream().<Task>map(uri -> () -> site.ask(scope, uri, purpose)).toList();
      scope.runAll("check", tasks.size(), tasks);
    }
    return site;
  }

  private void ask(Scope scope, DatabaseUri uri, String purpose) {
    try {
      Optional<ServerUpgrade> due = ServerUpgrade.ifDue(scope, uri, purpose);
      if (due.isPresent()) {
        (due.get().isPromoted() ? promoted : outdated).add(uri);
      }
    } catch (SQLException e) {
      // Whoever needs the server reports that it is away.
    }
  }

  /** A server that answered late may not have been checked, and an upgrade cannot be undone. */
  public void requireOwnedBy(String replicator) {
    for (DatabaseUri uri : outdated) {
      try (Scope scope = new Scope()) {
        Optional<ServerUpgrade> due = ServerUpgrade.ifDue(scope, uri, "check");
        if (due.isPresent() && !due.get().replicator().equals(replicator)) {
          throw new ConfigException(
              uri + " belongs to another replicator", "Nothing was changed.", "Check the URI.");
        }
      } catch (SQLException e) {
        throw new ProblemException(List.of(Database.replica(uri).cannotUse(e)));
      }
    }
  }

  /** The older release needs all of a site's servers as they are, to finish its promotion. */
  public void requireNoPromotion() {
    if (!promoted.isEmpty()) {
      throw new ProblemException(
          "an older release of Tidemark has begun to promote " + promoted.get(0),
          "This release cannot take that over, and leaves the site as it is.",
          "If that promotion did not finish, run the older release's \"tidemark promote\" again, with --replica.");
    }
  }

  /**
   * For a promotion, which ends the sessions of readers anyway. It may be able to do without a
   * server that fails, so that is only reported.
   */
  public void runAtOnce(Consumer<String> onFailure) {
    requireNoPromotion();
    for (DatabaseUri uri : outdated) {
      try (Scope scope = new Scope()) {
        Optional<ServerUpgrade> due = ServerUpgrade.ifDue(scope, uri, "upgrade");
        if (due.isPresent()) {
          due.get().run(Duration.ZERO);
        }
      } catch (SQLException e) {
        onFailure.accept("cannot upgrade %s: %s".formatted(uri, Database.firstLine(e)));
      }
    }
  }
}
