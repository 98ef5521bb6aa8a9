package tidemark.node.command.verify;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/**
 * Compares the heads of a site with each other. A spare refuses readers, but it holds no rows: with
 * the definitions of the active head, which {@link ViewCheck} has read, it gives the same answers.
 */
record SpareHeadCheck(Site site, List<String> tables) {
  private static final String DEFINITIONS = Sql.load(SpareHeadCheck.class, "head-definitions.sql");

  /** A spare follows a schema change a moment after the active head. */
  private static final int TRIES = 5;

  private static final long PAUSE_MILLIS = 1000;

  /** Why the site's heads are not known to be alike; empty if they are. */
  Optional<String> doubt() throws InterruptedException {
    Set<String> differing = new TreeSet<>(tables);
    for (int tried = 0; tried < TRIES && !differing.isEmpty(); tried++) {
      Thread.sleep(tried == 0 ? 0 : PAUSE_MILLIS);
      Map<DatabaseUri, Map<String, String>> heads = new HashMap<>();
      for (DatabaseUri head : site.heads()) {
        try {
          heads.put(head, definitions(head, differing));
        } catch (SQLException e) {
          return Optional.of("the head at %s: %s".formatted(head, Database.firstLine(e)));
        }
      }
      Map<String, String> first = heads.get(site.heads().get(0));
      differing.removeIf(
          table ->
              heads.values().stream()
                  .allMatch(other -> Objects.equals(other.get(table), first.get(table))));
    }
    return differing.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the heads of site %s have different definitions of %s"
                .formatted(site.name(), String.join(", ", differing)));
  }

  private static Map<String, String> definitions(DatabaseUri head, Set<String> tables)
      throws SQLException {
    try (Scope scope = new Scope()) {
      Map<String, String> digests = new HashMap<>();
      new Database("head", head)
          .open(scope, "verify")
          .withNetworkTimeout(ComparedDatabase.NETWORK_TIMEOUT)
          .list(
              DEFINITIONS,
              row -> digests.put(row.getString(1), row.getString(2)),
              (Object) tables.toArray(String[]::new));
      return digests;
    }
  }
}
