package tidemark.node.command.promote.convert;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.node.io.definitions.Definitions.Column;
import tidemark.node.io.definitions.Definitions.Constraint;
import tidemark.node.io.definitions.Definitions.Index;
import tidemark.node.io.definitions.Definitions.Relation;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;

/**
 * A routine gets {@code SECURITY DEFINER} only after its owner and its privileges, so that nobody
 * gains rights by it. Until then it raises 40001, and does not run as its caller. Those that the
 * conversion itself may call are spared.
 */
final class DefinerRoutines {
  private final ConversionSteps steps;

  /** The signatures, by the source's OIDs. */
  private final Map<Integer, String> held = new HashMap<>();

  /** Only a superuser {@code mayEditCatalogs}. */
  DefinerRoutines(
      PromotedTables tables, QueryReach queries, boolean mayEditCatalogs, ConversionSteps steps) {
    this.steps = steps;
    Set<Integer> definers =
        tables.all(Statement.class).stream()
            .filter(statement -> statement.stage() == Stage.SECURITY_DEFINER)
            .map(Statement::owner)
            .collect(Collectors.toSet());
    // Without all DDL they wait for the operator, and run as their callers meanwhile.
    if (definers.isEmpty() || !mayEditCatalogs || !steps.hasAllDdl()) {
      return;
    }
    List<String> evaluated = evaluated(tables);
    if (evaluated.stream().noneMatch(queries::isOpenEnded)) {
      Set<Integer> needed = queries.from(evaluated);
      tables.names().stream()
          .filter(name -> definers.contains(name.owner()) && !needed.contains(name.owner()))
          .forEach(name -> held.put(name.owner(), name.name() + "(" + name.arguments() + ")"));
    }
  }

  private static List<String> evaluated(PromotedTables tables) {
    List<Relation> relations = tables.all(Relation.class);
    return Stream.of(
            tables.all(Index.class).stream().map(Index::method),
            tables.all(Constraint.class).stream().map(Constraint::definition),
            relations.stream().map(Relation::partitionKey),
            relations.stream().flatMap(table -> table.columns().stream()).map(Column::generated))
        .flatMap(texts -> texts)
        .distinct()
        .toList();
  }

  /** To come before any routine is made. Their own bodies wait in this table. */
  void addFirstSteps() {
    if (!held.isEmpty()) {
      steps.require(
          ConversionPhase.CONVERT,
          "the list of SECURITY DEFINER routines",
          "CREATE TABLE tidemark.held_routine (routine oid PRIMARY KEY, language oid NOT NULL, body"
              + " text NOT NULL); SELECT tidemark.make_private('tidemark.held_routine')");
    }
  }

  /** For the step that creates this object. */
  void hold(int object, ConversionStep step) {
    if (held.containsKey(object)) {
      step.append(TableSteps.call("hold_routine", held.get(object)));
    }
  }

  /** To follow the steps that give them {@code SECURITY DEFINER}. */
  void addLastSteps() {
    if (!held.isEmpty()) {
      steps.require(
          ConversionPhase.CONVERT,
          "the bodies of SECURITY DEFINER routines",
          TableSteps.call("release_routines"));
      steps.nextStage();
    }
  }
}
