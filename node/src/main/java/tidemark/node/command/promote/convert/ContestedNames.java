package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.Problem;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.promotion.SourceNames;

/**
 * The source's relations that have the former name of an administrator's on the replica (see {@code
 * names.sql}). The replica refuses such a name, and a promotion must not make it answer.
 */
final class ContestedNames {
  private record Displaced(List<String> name, String aside) {}

  /** By the source's relation. */
  private final Map<Integer, Problem> problems = new HashMap<>();

  private final Map<Integer, String> guards = new HashMap<>();

  ContestedNames(Session session, PromotedTables promotedTables) throws SQLException {
    SourceNames names = new SourceNames(promotedTables.names());
    List<Displaced> all =
        session.list(
            "SELECT schema, name, format('%I.%I', schema, aside) FROM tidemark.contested_names",
            row -> new Displaced(List.of(row.getString(1), row.getString(2)), row.getString(3)));
    for (Displaced displaced : all) {
      for (Name name : names.objectsNamed(displaced.name())) {
        if (name.kind() == Name.Namespace.RELATION) {
          add(name, displaced.aside());
        }
      }
    }
  }

  private void add(Name name, String aside) {
    String message =
        "the name %s belonged to an administrator's relation on the replica".formatted(name.name());
    String hint =
        "That is now %s. Change what uses it by its old name, rename or drop it, and promote again"
            .formatted(aside);
    problems.put(
        name.owner(),
        new Problem(message, "Code that names it would read another role's rows.", hint + "."));
    guards.put(
        name.owner(),
        "DO "
            + Sql.literal(
                "BEGIN IF to_regclass(%s) IS NOT NULL THEN RAISE USING ERRCODE = '55000', MESSAGE = %s; END IF; END"
                    .formatted(Sql.literal(aside), Sql.literal(message + ". " + hint))));
  }

  /** For a promotion that can still refuse. */
  List<Problem> problems() {
    return List.copyOf(problems.values());
  }

  /** Has each such relation left out until the administrator's is renamed or dropped. */
  void guard(ConversionSteps steps) {
    steps.whenCreated(guards);
  }
}
