package tidemark.node.command.topology;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.Problem;
import tidemark.node.Json;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.versions.cutoff.CutoffListing;

/**
 * What an operator has added to a site, and the source does not have: grants and declared indexes.
 */
public record OwnSettings(List<Grant> grants, List<Index> indexes) {
  /** The two sites are at different LSNs, and the source's schema may be changing. */
  private static final int LOOKS_FOR_OBJECTS = 60;

  private static final long LOOK_MILLIS = 500;
  private static final String OBJECTS = Sql.load(OwnSettings.class, "objects.sql") + "\n";

  /** {@code column} is null for a grant on the whole object. */
  record Grant(
      String key, String name, String column, String role, String privilege, boolean grantable) {}

  record Index(int relation, String definition) {}

  /** {@code statement} is null if the site lacks the object. */
  private record Missing(String object, String statement) {}

  public static OwnSettings of(Site site) throws SQLException {
    try (Scope scope = new Scope()) {
      List<Grant> grants =
          CutoffListing.connect(scope, site)
              .list(
                  OBJECTS + Sql.load(OwnSettings.class, "own-grants.sql"),
                  row ->
                      new Grant(
                          row.getString(1),
                          row.getString(2),
                          row.getString(3),
                          row.getString(4),
                          row.getString(5),
                          row.getBoolean(6)));
      Set<Index> indexes = new LinkedHashSet<>();
      for (Copy copy : site.copies()) {
        indexes.addAll(indexesOn(open(scope, copy.uri())));
      }
      return new OwnSettings(grants, List.copyOf(indexes));
    }
  }

  /** The requests are read first, since one may become a declaration at any moment. */
  private static Set<Index> indexesOn(Session copy) throws SQLException {
    List<Map.Entry<Index, Boolean>> requests =
        copy.list(
            "SELECT relation, definition, is_wanted FROM tidemark_data.index_requests()",
            row -> Map.entry(new Index(row.getInt(1), row.getString(2)), row.getBoolean(3)));
    Set<Index> indexes =
        new LinkedHashSet<>(
            copy.list(
                "TABLE tidemark_data.declared_indexes",
                row -> new Index(row.getInt(1), row.getString(2))));
    for (Map.Entry<Index, Boolean> request : requests) {
      if (request.getValue()) {
        indexes.add(request.getKey());
      } else {
        indexes.remove(request.getKey());
      }
    }
    return indexes;
  }

  /** Roles belong to a server, and have passwords, so they are the operator's to make. */
  public List<Problem> rolesMissingAt(Site site) throws SQLException {
    List<Problem> problems = new ArrayList<>();
    try (Scope scope = new Scope()) {
      for (DatabaseUri server : site.readerEndpoints()) {
        Set<String> roles = new TreeSet<>(grants.stream().map(Grant::role).toList());
        roles.remove("public");
        open(scope, server).texts("SELECT rolname FROM pg_roles").forEach(roles::remove);
        if (!roles.isEmpty()) {
          problems.add(
              new Problem(
                  "%s lacks the roles %s".formatted(server, roles),
                  "They have grants at the other site.",
                  "Create them there, and repeat the command."));
        }
      }
    }
    return problems;
  }

  /**
   * Copies them between two sites that answer readers. Returns the objects that the second lacks.
   */
  public static Set<String> copy(Site from, Site to) throws SQLException, InterruptedException {
    for (int looks = 1; ; looks++, Thread.sleep(LOOK_MILLIS)) {
      try {
        Set<String> absent = of(from).giveTo(to);
        if (absent.isEmpty() || looks == LOOKS_FOR_OBJECTS) {
          return absent;
        }
      } catch (SQLException e) {
        if (looks == LOOKS_FOR_OBJECTS || Database.isUnavailable(e)) {
          throw e;
        }
      }
    }
  }

  /** Each grant is a transaction of its own, so that none holds up a schema change. */
  private Set<String> giveTo(Site site) throws SQLException {
    Set<String> absent = new TreeSet<>();
    try (Scope scope = new Scope()) {
      for (Copy copy : site.copies()) {
        open(scope, copy.uri())
            .call(
                "INSERT INTO tidemark_data.declared_indexes SELECT * FROM jsonb_to_recordset(?::jsonb) given(relation int4, definition text) ON CONFLICT DO NOTHING",
                Json.write(indexes));
      }
      for (DatabaseUri uri : site.readerEndpoints()) {
        Session server = open(scope, uri);
        for (Missing each : missingOn(server)) {
          if (each.statement() == null) {
            absent.add(each.object() + " at " + uri);
          } else {
            server.execute(each.statement());
          }
        }
      }
    }
    return absent;
  }

  private List<Missing> missingOn(Session server) throws SQLException {
    return server.list(
        OBJECTS + Sql.load(OwnSettings.class, "missing-grants.sql"),
        row -> new Missing(row.getString(1), row.getString(2)),
        Json.write(grants));
  }

  private static Session open(Scope scope, DatabaseUri server) throws SQLException {
    return Database.replica(server).open(scope, "reload");
  }
}
