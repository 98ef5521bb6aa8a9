package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.ConversionStep.Fact;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.definitions.Definitions.Statement;
import tidemark.node.io.definitions.SqlText;

/**
 * The source's schemas that also hold objects of the replica's own. A schema's owner can drop and
 * replace all that is in it, so an ordinary role only gets to use such a schema.
 */
final class SharedSchemas {
  private record Shared(Name schema, String ownObject) {}

  private final Map<Integer, Shared> byId = new HashMap<>();

  /** The statements that keep a schema's new users from what only its present ones can reach. */
  private final Map<Name, List<String>> narrowings = new LinkedHashMap<>();

  SharedSchemas(Session session, PromotedTables promotedTables) throws SQLException {
    List<List<String>> names =
        promotedTables.names().stream().map(name -> SqlText.parts(name.name())).toList();
    for (Name schema : promotedTables.names()) {
      if (schema.kind() != Name.Namespace.SCHEMA) {
        continue;
      }
      String called = Sql.unquoted(schema.name());
      String[] inside =
          names.stream()
              .filter(name -> name.size() == 2 && name.get(0).equals(called))
              .map(name -> name.get(1))
              .toArray(String[]::new);
      narrowings.put(
          schema,
          session.texts(
              Sql.load(getClass(), "narrow-public.sql"),
              called,
              promotedTables.names().stream()
                  .filter(
                      name ->
                          name.kind() == Name.Namespace.ROUTINE
                              && SqlText.parts(name.name()).get(0).equals(called))
                  .map(
                      name ->
                          "%s(%s) %s"
                              .formatted(
                                  SqlText.parts(name.name()).get(1), name.arguments(), name.role()))
                  .toArray(String[]::new)));
      session
          .first(
              Sql.load(getClass(), "own-objects.sql"),
              row -> row.getString(1),
              called,
              schema.role(),
              inside)
          .ifPresent(object -> byId.put(schema.owner(), new Shared(schema, object)));
    }
  }

  /** To come before any role is let into such a schema. */
  void protectOwnObjects(ConversionSteps steps) {
    narrowings.forEach(
        (schema, statements) -> {
          if (!statements.isEmpty()) {
            steps
                .add(
                    ConversionPhase.CONVERT,
                    "protecting the replica's own objects in schema " + schema.name(),
                    String.join(";\n", statements))
                .provides(Fact.PROTECTED, schema.owner());
            steps.note(
                "What the replica's own objects in schema %s granted to PUBLIC, they now grant to the roles that could use that schema before."
                    .formatted(schema.name()));
          }
        });
  }

  /** Whether the statement would hand such a schema over. If so, other steps take its place. */
  boolean replace(Statement statement, ConversionSteps steps) {
    Optional<Shared> shared =
        Optional.ofNullable(byId.get(statement.owner()))
            .filter(unused -> statement.stage() == Definitions.Stage.LATE_OWNER);
    if (shared.isEmpty()) {
      return false;
    }
    Name schema = shared.get().schema();
    steps.leaveOut(
        statement.subject(),
        "%s could drop the replica's own %s, and so may only use the schema and create in it"
            .formatted(schema.role(), shared.get().ownObject()));
    steps
        .add(
            ConversionPhase.CONVERT,
            "a grant on " + schema.name(),
            "GRANT USAGE, CREATE ON SCHEMA %s TO %s"
                .formatted(schema.name(), Sql.name(schema.role())))
        .of(schema.owner())
        .needs(Fact.PROTECTED, schema.owner());
    return true;
  }
}
