package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.ConversionStep.Fact;
import tidemark.node.io.definitions.Definitions.Constraint;
import tidemark.node.io.definitions.Definitions.Item;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.definitions.Definitions.Relation;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;
import tidemark.node.io.replica.follow.CarriedObjects;
import tidemark.node.io.replica.reader.ReaderSchema;
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * What a server has of the source's objects already, if its tables stay in place, and the steps
 * that only such a server needs. Its objects have their grants from the start, so where another
 * promotion would withhold one, this one takes it away.
 */
public final class InPlaceSteps {
  private static final Set<Stage> RIGHTS =
      Set.of(Stage.OWNER, Stage.LATE_OWNER, Stage.REVOCATION, Stage.GRANT, Stage.SECURITY_DEFINER);

  private static final Set<Stage> PROTECTIONS =
      Set.of(Stage.PROTECTION, Stage.RULE, Stage.REVOCATION);

  private final boolean applies;
  private final PromotedTables outline;
  private final ConversionSteps steps;
  private final Set<Item> present = new HashSet<>();

  /** The views and routines whose text has been adapted, each with the statement for its owner. */
  private final Map<Integer, String> adapted = new HashMap<>();

  /**
   * By the name of a table in place, the facts that its grants rely on, and that are yet to come.
   */
  private final Map<String, List<String>> reliance = new HashMap<>();

  private final Set<Integer> lackingPolicies = new HashSet<>();

  InPlaceSteps(
      Session session,
      SiteLayout layout,
      PromotedTables outline,
      LocalTables home,
      GrantReach reach,
      ConversionSteps steps)
      throws SQLException {
    applies = layout.hasTablesInPlace();
    this.outline = outline;
    this.steps = steps;
    if (!applies) {
      return;
    }
    present.addAll(layout.present(session, outline.definitions()));
    present.removeIf(
        item -> outline.relation(item.owner()).isPresent() && !home.isInPlace(item.owner()));
    Map<Integer, Boolean> carried = new CarriedObjects(session).viewsAndRoutines();
    Set<Integer> unprotected = new HashSet<>();
    for (Statement each : outline.all(Statement.class)) {
      boolean isAdapted = !carried.getOrDefault(each.owner(), true);
      if (carried.containsKey(each.creates()) && !isAdapted) {
        present.add(each);
      } else if (isAdapted || (RIGHTS.contains(each.stage()) && !steps.hasAllDdl())) {
        present.remove(each);
      }
      if (isAdapted && each.stage() == Stage.LATE_OWNER) {
        adapted.put(each.owner(), each.sql());
      }
      if (present.contains(each)) {
        steps.isPresent(each.creates());
      } else if (each.stage() == Stage.POLICY || LimitedTables.enablesRowSecurity(each)) {
        lackingPolicies.add(each.owner());
      }
      if (PROTECTIONS.contains(each.stage()) && !present.contains(each)) {
        unprotected.add(each.owner());
      }
    }
    findReliance(home, reach, unprotected);
  }

  private void findReliance(LocalTables home, GrantReach reach, Set<Integer> unprotected) {
    Set<Integer> relying = new HashSet<>();
    for (Relation table : outline.families().stream().flatMap(List::stream).toList()) {
      List<String> facts =
          reach.protectorsOf(table.owner()).stream()
              .filter(unprotected::contains)
              .map(Fact.PROTECTED::of)
              .toList();
      if (home.isInPlace(table.owner()) && !facts.isEmpty()) {
        reliance.put(table.name(), facts);
        relying.add(table.owner());
      }
    }
    present.removeIf(
        item ->
            item instanceof Statement it
                && it.stage() == Stage.GRANT
                && relying.contains(it.owner()));
  }

  /**
   * Takes away the tables that the promoted database does not get, and the parents that are not
   * partitioned as the source's are. A closed table's rows are kept under another name.
   */
  public static void setAsideMisfits(Session session, SiteLayout layout, PromotedTables outline)
      throws SQLException {
    Map<Integer, String> keptAs = new HashMap<>();
    outline.incomplete().forEach(table -> keptAs.put(table.id(), nameOfIncomplete(table)));
    for (int id : new LocalTables(session, layout, outline).others()) {
      session.call(
          "SELECT tidemark.set_table_aside(?, nullif(?, '')::name)",
          id,
          keptAs.getOrDefault(id, ""));
    }
  }

  private static String nameOfIncomplete(Table table) {
    return new TableLayout(table).name("incomplete");
  }

  boolean has(Item item) {
    return present.contains(item);
  }

  /** The grants of each object, in their order, if the server may have them from the owner. */
  Collection<List<Statement>> carriedGrants() {
    return outline.all(Statement.class).stream()
        .filter(each -> applies && steps.hasAllDdl() && each.stage() == Stage.GRANT)
        .collect(Collectors.groupingBy(Statement::owner, TreeMap::new, Collectors.toList()))
        .values();
  }

  /** Whether a table in place has all that decides which rows its readers get. */
  boolean hasPolicies(int table) {
    return !lackingPolicies.contains(table);
  }

  /**
   * For a view or routine that is here with another text: what has to come before its replacement.
   */
  Optional<String> beforeReplacing(Statement creation) {
    return Optional.ofNullable(adapted.get(creation.creates()));
  }

  /** Ends the extension's guards, which would refuse the steps that run as an owner. */
  void addFirstSteps(TableSteps tables) throws SQLException {
    if (!applies) {
      return;
    }
    steps.require(
        ConversionPhase.CONVERT,
        "the tables that have lost their names",
        TableSteps.call("release_retired_tables"));
    for (Table table : outline.incomplete()) {
      steps.note(
          "What the replica had of %s is in tidemark.%s, if anything."
              .formatted(table.qualifiedName(), nameOfIncomplete(table)));
    }
    if (!steps.hasAllDdl()) {
      String relations =
          outline.names().stream()
              .filter(name -> name.kind() == Name.Namespace.RELATION)
              .filter(
                  name ->
                      outline.relation(name.owner()).isPresent()
                          || steps.hasPresent(name.owner())
                          || adapted.containsKey(name.owner()))
              .map(name -> Sql.literal(name.name()))
              .collect(Collectors.joining(", "));
      steps.require(
          ConversionPhase.CONVERT,
          "withholding the grants",
          "SELECT tidemark.withhold_carried(ARRAY[%s]::text[], %s)"
              .formatted(relations, Sql.literal(Fact.ACCEPTED.of(ConversionSteps.DEFINITIONS))));
    }
    steps.addStepForPresent("the positions of sequences");
    steps.nextStage();
    for (Relation table : outline.families().stream().flatMap(List::stream).toList()) {
      if (tables.home().isInPlace(table.owner())) {
        tables.release(table);
      }
    }
    steps.nextStage();
    steps.require(
        ConversionPhase.CONVERT,
        "the end of the guards",
        TableSteps.call("end_guards") + "; " + ReaderSchema.DROP_EVENT_TRIGGERS);
    steps.nextStage();
  }

  /** They go on holding for new rows. */
  void markNotValid(List<Constraint> constraints) {
    if (!constraints.isEmpty()) {
      steps.nextStage();
      steps.require(
          ConversionPhase.CONVERT,
          "the constraints that have to be validated",
          TableSteps.call(
              "mark_not_valid",
              Json.write(
                  constraints.stream().map(each -> List.of(each.target(), each.name())).toList())));
    }
  }

  /** To come after the grants. */
  void addLastSteps() {
    if (!applies) {
      return;
    }
    steps.nextStage();
    steps.require(
        ConversionPhase.CONVERT,
        "the grants that the source does not have",
        Sql.load(getClass(), "revoke-from-stand-ins.sql")
            + "; "
            + TableSteps.call("revoke_inherited_grants")
            + "; "
            + TableSteps.call("withhold_unprotected", Json.write(reliance)));

    steps.nextStage();
  }
}
