package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.node.base.postgres.Sql;

/** The heads and copies of a promoted site other than its primary. */
final class RetiredServers {
  private static final int NAMES_SHOWN = 8;

  private RetiredServers() {}

  /**
   * Makes the server read-only, so that clients that ask for a writable one skip it. A head also
   * tells its readers where to go.
   */
  static void retire(SiteServer server, SiteServer primary) throws SQLException {
    server
        .session()
        .execute(
            "ALTER DATABASE %s SET default_transaction_read_only = on"
                .formatted(Sql.name(server.uri().database())));
    if (server.isHead()) {
      String body =
          "BEGIN RAISE 'this site has been promoted' USING ERRCODE = '40001', HINT = %s; END"
              .formatted(Sql.literal("Connect to %s.".formatted(primary.uri().location())));
      server
          .session()
          .execute(
              Sql.template(
                  RetiredServers.class, "retire-head.sql", Map.of("body", Sql.literal(body))));
    }
  }

  /** For a copy that an earlier decision had retired, if the operator has taken that back. */
  static void reinstate(SiteServer primary) throws SQLException {
    if (primary.isBehindHead()) {
      primary
          .session()
          .execute(
              "ALTER DATABASE %s RESET default_transaction_read_only"
                  .formatted(Sql.name(primary.uri().database())));
    }
  }

  /** A sentence about what users have made on a head, if there is any such thing. */
  static Optional<String> ownObjects(SiteServer head) throws SQLException {
    List<String> names = head.session().texts(Sql.load(RetiredServers.class, "heads-own.sql"));
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "What was made or granted on the head %s stays there, and does not pass to the promoted database: %s%s."
                .formatted(
                    head.uri(),
                    String.join("; ", names.subList(0, Math.min(names.size(), NAMES_SHOWN))),
                    names.size() > NAMES_SHOWN
                        ? "; and %d more".formatted(names.size() - NAMES_SHOWN)
                        : ""));
  }
}
