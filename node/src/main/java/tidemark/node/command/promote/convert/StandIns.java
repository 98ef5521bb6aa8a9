package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.ConversionStep.Fact;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;

/**
 * If the source's last DDL was not read, it may have taken an object from its owner. So until the
 * operator accepts the definitions, each ordinary role's objects belong to a <em>stand-in</em>: a
 * role that has its rights, and that nobody can act as. They cannot stay Tidemark's, since
 * PostgreSQL runs an index's functions as the table's owner.
 *
 * <p>Only a superuser is sure to be able to make such a role. Without one, the objects do stay
 * Tidemark's, and so the ordinary roles' code has to wait as well.
 */
final class StandIns {
  private final ConversionSteps steps;
  private final PromotedTables outline;
  private final boolean canBeMade;

  /** By object; empty if there is no need for stand-ins. */
  private final Map<Integer, String> owners = new HashMap<>();

  private final List<Statement> late = new ArrayList<>();
  private final Set<String> roles = new TreeSet<>();

  StandIns(Session session, PromotedTables outline, ConversionSteps steps) throws SQLException {
    this.steps = steps;
    this.outline = outline;
    canBeMade = session.queryBoolean("SELECT current_setting('is_superuser')::bool");
    if (steps.hasAllDdl()) {
      return;
    }
    Set<String> trusted = OwnerRights.trustedRoles(session);
    outline.names().stream()
        .filter(name -> !trusted.contains(name.role()) && !name.role().equals("pg_database_owner"))
        .forEach(name -> owners.put(name.owner(), name.role()));
  }

  /**
   * For the step that gives an object its owner. Sequences and types are still to be altered as
   * that role, and so wait for {@link #addSteps}.
   */
  void follow(Statement statement, ConversionStep step) {
    if (!owners.containsKey(statement.owner())) {
      return;
    } else if (!canBeMade) {
      step.needs(Fact.ACCEPTED, ConversionSteps.DEFINITIONS);
    } else if (statement.stage() == Stage.LATE_OWNER
        || outline.relation(statement.owner()).isPresent()) {
      step.append(holdBack(statement));
    } else {
      late.add(statement);
    }
  }

  /** For a step that creates an ordinary role's code. */
  void followCode(ConversionStep step) {
    if (!canBeMade && !steps.hasAllDdl()) {
      step.needs(Fact.ACCEPTED, ConversionSteps.DEFINITIONS);
    }
  }

  /** To follow the steps for the owners. */
  void addSteps() {
    for (Statement statement : late) {
      steps
          .add(ConversionPhase.CONVERT, "withholding " + statement.subject(), holdBack(statement))
          .of(statement.owner())
          .needs(Fact.OWNED, statement.owner());
    }
    steps.nextStage();
    for (String role : roles) {
      steps
          .add(
              ConversionPhase.CONVERT,
              "the ownership of " + role,
              TableSteps.call("hand_back", role) + "; " + TableSteps.call("show_records"))
          .needs(Fact.ACCEPTED, ConversionSteps.DEFINITIONS);
    }
  }

  /** A revocation from the owner would miss while the stand-in has the object. */
  boolean isFromOwner(Statement revocation) {
    return Optional.ofNullable(owners.get(revocation.owner()))
        .filter(role -> revocation.sql().endsWith(" " + spelling(revocation, role)))
        .isPresent();
  }

  private String holdBack(Statement statement) {
    String role = owners.get(statement.owner());
    roles.add(role);
    String sql = statement.sql();
    return TableSteps.call(
        "hold_back",
        role,
        sql.substring(0, sql.length() - spelling(statement, role).length()),
        Fact.ACCEPTED.of(ConversionSteps.DEFINITIONS));
  }

  /** The role as it would end the statement. */
  private static String spelling(Statement statement, String role) {
    return statement.sql().endsWith("\"") ? Sql.name(role) : role;
  }
}
