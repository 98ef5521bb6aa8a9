package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;
import tidemark.node.io.definitions.SqlText;
import tidemark.node.io.promotion.OwnerCheck;

/**
 * Finds the statements that would fail for the replica's roles as they are now. Only a rehearsal
 * uses this: the real steps are tried, so that they succeed once the operator has mended the roles.
 */
final class RoleObstacles {
  private static final String ROLE = "(?:(?:\"_*\")+|[a-z_][a-z0-9_]*)";

  /** The roles of a grant, a default privilege or a policy. They precede any expression. */
  private static final Pattern IN_SQL =
      Pattern.compile(
          "^(?:ALTER DEFAULT PRIVILEGES FOR ROLE (%1$s)|GRANT|DROP POLICY) .*? (?:TO|FROM) (?:PUBLIC|(%1$s(?:, %1$s)*))(?: WITH | USING |$)"
              .formatted(ROLE));

  /** These statements are wrapped in a call, so their roles are read from their subjects. */
  private static final Pattern IN_SUBJECT =
      Pattern.compile(
          "^(?:a grant on .* to|the database's setting \\w+ for) (%s)$".formatted(ROLE));

  /** The subject of a statement that creates a missing owner. */
  private static final String CREATED = "role ";

  private static final Set<Stage> WITH_ROLES = Set.of(Stage.GRANT, Stage.POLICY, Stage.REVOCATION);
  private static final Set<Stage> WITH_CODE = Set.of(Stage.FUNCTION, Stage.CODE, Stage.RULE);

  private RoleObstacles() {}

  /** The reason for each, by the statement's subject. */
  static Map<String, String> on(Session replica, PromotedTables outline, OwnerRights rights)
      throws SQLException {
    List<Statement> statements = outline.all(Statement.class);
    Set<String> roles = new HashSet<>(replica.texts("SELECT rolname FROM pg_roles"));
    for (Statement each : statements) {
      if (each.stage() == Stage.FOUNDATION && each.subject().startsWith(CREATED)) {
        roles.add(Sql.unquoted(each.subject().substring(CREATED.length())));
      }
    }
    Optional<Problem> unassumable = OwnerCheck.problem(replica);
    Map<String, String> reasons = new HashMap<>();
    for (Statement each : statements) {
      if (WITH_ROLES.contains(each.stage())) {
        rolesIn(each)
            .filter(role -> !roles.contains(role))
            .findFirst()
            .ifPresent(
                role ->
                    reasons.put(
                        each.subject(),
                        "the replica lacks the role %s; create it there"
                            .formatted(Sql.name(role))));
      } else if (unassumable.isPresent()
          && WITH_CODE.contains(each.stage())
          && rights.hasOtherOwner(each.owner())) {
        reasons.put(each.subject(), unassumable.get().message() + ". " + unassumable.get().hint());
      }
    }
    return reasons;
  }

  static Stream<String> rolesIn(Statement statement) {
    return Stream.concat(
            SqlText.find(IN_SQL, statement.sql()), SqlText.find(IN_SUBJECT, statement.subject()))
        .flatMap(List::stream)
        .flatMap(list -> SqlText.parts(list).stream());
  }
}
