package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.ConversionStep.Fact;
import tidemark.node.command.promote.convert.ConversionStep.OnFailure;
import tidemark.node.io.definitions.Definitions.Constraint;
import tidemark.node.io.definitions.Definitions.Index;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.definitions.Definitions.Relation;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;
import tidemark.node.io.replica.follow.CarriedObjects;
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.replica.storage.SafeDrop;

/** Plans the steps that give the promoted database the source's definitions. */
public final class ConversionPlanner {
  private static final int VIRTUAL_COLUMNS_SINCE = 18;

  private final Session session;
  private final PromotedTables promotedTables;
  private final ConversionSteps steps;
  private final OwnerRights rights;
  private final TableSteps tables;
  private final NotNullSteps notNulls;
  private final IndexSteps indexes;
  private final ConstraintSteps constraints;
  private final SharedSchemas sharedSchemas;
  private final OwnObjects ownObjects;
  private final GrantReach reach;
  private final QueryReach queries;
  private final StandIns standIns;
  private final SourceText text;
  private final PrivilegeText privileges;
  private final EarlyReaders readers;
  private final GeneratedColumns generated;
  private final DefinerRoutines definers;
  private final InPlaceSteps inPlace;

  public ConversionPlanner(
      Session session, SiteLayout layout, PromotedTables promotedTables, ConversionSteps steps)
      throws SQLException {
    this.session = session;
    this.promotedTables = promotedTables;
    this.steps = steps;
    RowProofs proofs = RowProofs.on(session, promotedTables);
    queries = new QueryReach(promotedTables);
    rights =
        new OwnerRights(
            promotedTables, queries, OwnerRights.trustedRoles(session), proofs.mayMark());
    reach = new GrantReach(promotedTables);
    LocalTables home = new LocalTables(session, layout, promotedTables);
    inPlace = new InPlaceSteps(session, layout, promotedTables, home, reach, steps);
    sharedSchemas = new SharedSchemas(session, promotedTables);
    ownObjects =
        new OwnObjects(
            session,
            promotedTables,
            each -> !inPlace.has(each) && inPlace.beforeReplacing(each).isEmpty());
    standIns = new StandIns(session, promotedTables, steps);
    definers = new DefinerRoutines(promotedTables, queries, proofs.mayMark(), steps);
    text = new SourceText(promotedTables, true);
    home.ordered().addSteps(steps);
    privileges = new PrivilegeText(session, promotedTables);
    readers =
        new EarlyReaders(
            promotedTables, privileges, steps, id -> home.isInPlace(id) && inPlace.hasPolicies(id));
    generated = new GeneratedColumns(promotedTables, home, proofs.mayMark());
    tables = new TableSteps(promotedTables, home, rights, proofs, readers, steps);
    notNulls = new NotNullSteps(tables);
    indexes =
        new IndexSteps(
            session,
            layout,
            promotedTables,
            promotedTables.all(Index.class),
            inPlace::has,
            ownObjects,
            home.ordered(),
            rights,
            text,
            queries,
            portability ->
                proofs.mayMark() && steps.keysAreProven() && proofs.carryOver(portability),
            steps);
    constraints =
        new ConstraintSteps(
            promotedTables, steps, rights, queries, proofs, text, inPlace, indexes, standIns);
  }

  public static boolean hasVirtualColumns(Session session) throws SQLException {
    return session.connection().getMetaData().getDatabaseMajorVersion() >= VIRTUAL_COLUMNS_SINCE;
  }

  /** The steps for the tables that are closed, which each shard needs for its own part of them. */
  public static void planClosedTables(
      Session session, PromotedTables promotedTables, ClosedTableParts parts, ConversionSteps steps)
      throws SQLException {
    new ClosedTableSteps(session, parts, steps).add(promotedTables.incomplete());
  }

  /** Plans the steps for a server that is still a replica, and changes nothing there. */
  public static ConversionSteps rehearse(
      Session session, SiteLayout layout, DefinitionChoice definitions) throws SQLException {
    ConversionSteps steps = new ConversionSteps(definitions);
    ConversionPlanner planner =
        new ConversionPlanner(session, layout, definitions.outline(), steps);
    planner.plan(Optional.empty());
    steps.expectToFail(RoleObstacles.on(session, definitions.outline(), planner.rights));
    steps.asCsv(); // Storing them does this too.
    return steps;
  }

  /**
   * What the promoted database would have in another form than the source, each with the reason.
   */
  public static Map<String, String> imitations(
      Session session, SiteLayout layout, DefinitionChoice definitions) throws SQLException {
    boolean hasGenerated =
        definitions.outline().all(Relation.class).stream()
            .flatMap(table -> table.columns().stream())
            .anyMatch(column -> !column.generated().isEmpty());
    PromotedTables outline = definitions.outline();
    Map<String, String> imitated =
        new PrivilegeText(session, outline)
            .imitated(
                outline.all(Statement.class).stream().filter(each -> each.stage() == Stage.GRANT));
    if (hasGenerated) {
      imitated.putAll(
          new ConversionPlanner(session, layout, outline, new ConversionSteps(definitions))
              .generated.imitated());
    }
    return imitated;
  }

  public void plan(Optional<ClosedTableParts> closed) throws SQLException {
    steps.require(
        ConversionPhase.OPEN,
        "the end of skipping validation",
        "UPDATE tidemark.promotion SET trusted = false");
    steps.require(ConversionPhase.CONVERT, "the list of owners", rights.register());
    ReplicaRemains remains = new ReplicaRemains(session, promotedTables, readers, steps);
    remains.addSteps();
    remains.endReadOnlyDefault();
    sharedSchemas.protectOwnObjects(steps);
    definers.addFirstSteps();
    inPlace.addFirstSteps(tables);
    addFoundation();
    add(Stage.FUNCTION);
    tables.setAsideIncomplete();
    if (closed.isPresent()) {
      planClosedTables(session, promotedTables, closed.get(), steps);
    }
    List<List<Relation>> families = promotedTables.families();
    steps.nextStage();
    for (List<Relation> family : families) {
      tables.convert(family);
    }
    steps.nextStage();
    generated.addSteps(steps, text);
    add(Stage.OWNER);
    for (List<Relation> family : families) {
      notNulls.forbidNulls(family);
    }
    List<List<Relation>> openLast = addIndexes(families);
    List.of(Stage.CODE, Stage.DEFAULT, Stage.OWNED_BY, Stage.IDENTITY).forEach(this::add);
    indexes.addForMaterializedViews();
    constraints.addAll();
    List.of(Stage.PROTECTION, Stage.POLICY, Stage.RULE, Stage.TUNING, Stage.COMMENT)
        .forEach(this::add);
    // Privileges come last: a step that runs as an owner may need one that the source has revoked.
    add(Stage.LATE_OWNER);
    standIns.addSteps();
    List.of(Stage.REVOCATION, Stage.GRANT, Stage.SECURITY_DEFINER).forEach(this::add);
    addGrantors();
    definers.addLastSteps();
    readers.addSteps(reach);
    inPlace.addLastSteps();
    CarriedObjects carried = new CarriedObjects(session);
    for (Statement own : carried.handOver(promotedTables.all(Name.class))) {
      if (own.stage() != Stage.GRANT
          || queries.from(own.owner()).stream().noneMatch(promotedTables::isLimited)) {
        relate(steps.add(ConversionPhase.CONVERT, own.subject(), own.sql()).writes(0), own);
      }
    }
    for (Statement lead :
        carried.leadFormerRoutines(promotedTables.names(), promotedTables.all(Statement.class))) {
      steps.add(ConversionPhase.CONVERT, lead.subject(), lead.sql()).writes(0).of(lead.owner());
    }
    steps.nextStage();
    for (List<Relation> family : openLast) {
      ConversionStep step = tables.open(family, ConversionPhase.UNIQUE_INDEXES);
      foreignKeys().stream()
          .filter(key -> family.stream().anyMatch(each -> each.owner() == key.owner()))
          .forEach(key -> step.needs(Fact.SETTLED, key.referenced()));
    }
    for (Relation relation : families.stream().map(family -> family.get(0)).toList()) {
      if (relation.isPartitioned()) {
        steps
            .add(
                ConversionPhase.REFRESH,
                "the statistics of " + relation.name(),
                rights.alter(relation.owner(), "ANALYZE " + relation.name()))
            .of(relation.owner());
      }
    }
    add(Stage.REFRESH);
    steps
        .add(
            ConversionPhase.TIDY,
            "removing schema tidemark_data",
            SafeDrop.of("SCHEMA", "tidemark_data"))
        .needs(Fact.MADE, TableSteps.ALL_ROWS);
    steps
        .add(
            ConversionPhase.TIDY,
            "removing Tidemark's other objects",
            Sql.load(getClass(), "remove-objects.sql"))
        .needs(Fact.MADE, TableSteps.ALL_ROWS);
    steps.add(
        ConversionPhase.TIDY,
        "the owner's right to dump Tidemark's records",
        TableSteps.call("show_records"));
    remains.addLastSteps();
    new ContestedNames(session, promotedTables).guard(steps);
    ownObjects.note().ifPresent(steps::note);
    reportWhatCannotBe();
    steps.nextStage();
  }

  /**
   * Opens each family of tables for writing as soon as its indexes exist. Returns the families that
   * have to wait longer: those at either end of a foreign key that needs an index which is built
   * late.
   */
  private List<List<Relation>> addIndexes(List<List<Relation>> families) {
    Set<Integer> awaitingKeys = indexes.endsOfLateKeys(foreignKeys());
    List<List<Relation>> openLast = new ArrayList<>();
    for (List<Relation> family : families) {
      boolean late = indexes.addFor(family);
      if (family.stream().anyMatch(relation -> awaitingKeys.contains(relation.owner()))) {
        openLast.add(family);
      } else {
        tables.open(family, late ? ConversionPhase.UNIQUE_INDEXES : ConversionPhase.OPEN);
      }
    }
    return openLast;
  }

  private List<Constraint> foreignKeys() {
    return promotedTables.all(Constraint.class).stream()
        .filter(
            constraint ->
                constraint.kind() == Constraint.Kind.FOREIGN_KEY && !inPlace.has(constraint))
        .toList();
  }

  /** Only sequences are sure not to need each other. */
  private void addFoundation() {
    Map<Boolean, List<Statement>> areSequences =
        statementsOf(Stage.FOUNDATION)
            .collect(
                Collectors.partitioningBy(
                    each -> each.sql().matches("(?s)CREATE (UNLOGGED )?SEQUENCE .*")));
    for (Statement statement : areSequences.get(false)) {
      steps.nextStage();
      add(statement);
    }
    steps.nextStage();
    areSequences.get(true).forEach(this::add);
  }

  private void addGrantors() {
    for (List<Statement> grants : inPlace.carriedGrants()) {
      String sql = privileges.fromTheirGrantors(grants);
      if (!sql.isEmpty()) {
        Statement last = grants.get(grants.size() - 1);
        relate(steps.add(ConversionPhase.CONVERT, "the grantor of " + last.subject(), sql), last);
      }
    }
    steps.nextStage();
  }

  private Stream<Statement> statementsOf(Stage stage) {
    return promotedTables.all(Statement.class).stream()
        .filter(each -> each.stage() == stage && !inPlace.has(each));
  }

  private void add(Stage stage) {
    steps.nextStage();
    statementsOf(stage).forEach(this::add);
    steps.nextStage();
  }

  private void add(Statement statement) {
    if (ReplicaRemains.isReadOnlyDefault(statement)
        || sharedSchemas.replace(statement, steps)
        || privileges.isUnknownHere(statement)) {
      return;
    }
    String sql = withTheRightRole(statement);
    if (plansAString(statement)) {
      steps.leaveOut(statement.subject(), steps.leaveToOperator(statement.subject()));
    } else if (statement.stage() != Stage.REFRESH) {
      // No step trusts a collation that an ordinary role owns.
      ConversionPhase phase =
          statement.subject().startsWith("the owner of collation ")
              ? ConversionPhase.TIDY
              : ConversionPhase.CONVERT;
      relate(ownObjects.addStep(phase, statement, sql, steps), statement);
    } else if (refreshRunsOthersCode(statement.owner())) {
      steps.leaveOut(
          statement.subject(),
          "refreshing it would run another role's code with Tidemark's rights; refresh it yourself if you trust that role");
    } else if (rights.outranksOthers(statement.owner()) && queries.isOpenEnded(statement.owner())) {
      steps.leaveOut(statement.subject(), steps.leaveToOperator(statement.subject()));
    } else {
      // In their order, since one materialized view may read another.
      relate(steps.add(ConversionPhase.REFRESH, statement.subject(), sql).writes(0), statement);
    }
  }

  /** PostgreSQL evaluates the expressions of statistics whenever it plans a query of the table. */
  private boolean plansAString(Statement statement) {
    return statement.sql().startsWith("CREATE STATISTICS ")
        && rights.outranksOthers(statement.owner())
        && queries.isOpenEnded(statement.sql());
  }

  private boolean refreshRunsOthersCode(int view) {
    return rights.usesOthersCode(view)
        || rights.plansOthersCode(
            view,
            queries.from(view).stream().map(promotedTables::withDescendants).flatMap(List::stream));
  }

  /** Says what the statement's step needs, and what it provides to others. */
  private void relate(ConversionStep step, Statement statement) {
    int object = statement.owner();
    step.of(object).uses(statement.sql());
    if (statement.creates() != 0) {
      step.creates(statement.creates());
      if (inPlace.beforeReplacing(statement).isEmpty()) {
        privileges.undoDefaults(statement.creates(), step);
      }
      definers.hold(statement.creates(), step);
    }
    // Replication has made some types, and a policy may be there before its stand-in is tried.
    if (statement.creates() == 0 || ownObjects.isReplicatedType(statement.creates())) {
      step.onFailure(OnFailure.ACCEPT_DUPLICATE);
    }
    if (List.of(Stage.FUNCTION, Stage.CODE, Stage.RULE).contains(statement.stage())
        && rights.hasOtherOwner(object)) {
      standIns.followCode(step);
    }
    switch (statement.stage()) {
      case OWNER, LATE_OWNER -> standIns.follow(statement, step.handsOver(object));
      case PROTECTION, RULE -> step.provides(Fact.PROTECTED, object);
      case REVOCATION -> {
        step.provides(Fact.PROTECTED, object);
        if (standIns.isFromOwner(statement)) {
          step.needs(Fact.ACCEPTED, ConversionSteps.DEFINITIONS);
        }
      }
      case GRANT -> {
        step.needs(Fact.ACCEPTED, ConversionSteps.DEFINITIONS);
        reach.protectorsOf(object).forEach(each -> step.needs(Fact.PROTECTED, each));
      }
      case SECURITY_DEFINER ->
          step.needs(Fact.ACCEPTED, ConversionSteps.DEFINITIONS)
              .needs(Fact.OWNED, object)
              .needs(Fact.PROTECTED, object);
      default -> {}
    }
  }

  private String withTheRightRole(Statement statement) {
    int object = statement.owner();
    String sql = statement.sql();
    return switch (statement.stage()) {
      case FUNCTION, CODE ->
          inPlace
              .beforeReplacing(statement)
              .map(
                  owner ->
                      owner
                          + ";\n"
                          + rights.define(
                              object,
                              text.parse(
                                  object,
                                  sql.replaceFirst(
                                      "^CREATE (OR REPLACE )?", "CREATE OR REPLACE "))))
              .orElseGet(() -> rights.defineNew(object, text.parse(object, sql)));
      case RULE -> rights.define(object, text.parse(object, sql));
      case DEFAULT, OWNED_BY, PROTECTION, POLICY, TUNING ->
          rights.alter(object, text.parse(object, sql));
      case IDENTITY ->
          rights.alter(
              object,
              notNulls.forbidsChildrensNulls(statement)
                  ? sql.replaceFirst("^ALTER TABLE ", "ALTER TABLE ONLY ")
                  : sql);
      case OWNER -> rights.handOver(object, sql);
      // PostgreSQL refreshes a materialized view as its owner.
      case REFRESH -> SourceSettings.withAll(sql);
      case GRANT -> privileges.grant(statement);
      case FOUNDATION,
          LATE_OWNER,
          REVOCATION,
          SECURITY_DEFINER,
          COMMENT,
          OPERATOR_PATH,
          UNSUPPORTED ->
          sql;
    };
  }

  private void reportWhatCannotBe() {
    promotedTables.omissions().forEach(steps::leaveOut);
    privileges.imitated(statementsOf(Stage.GRANT)).forEach(steps::leaveOut);
    noteAny(
        "This release has no privilege MAINTAIN, so these lack it: %s.",
        statementsOf(Stage.GRANT)
            .filter(privileges::isUnknownHere)
            .map(Statement::subject)
            .distinct());
    noteAny(
        "These columns have the type text, unlike the source's: %s.",
        promotedTables.families().stream()
            .flatMap(List::stream)
            .flatMap(relation -> promotedTables.table(relation.owner()).stream())
            .flatMap(
                table ->
                    table.columns().stream()
                        .filter(Table.Column::isKeptAsText)
                        .map(column -> table.qualifiedName() + "." + column.name())));
    if (promotedTables.all(Statement.class).stream()
        .anyMatch(
            each ->
                each.stage() == Stage.TUNING && each.sql().endsWith(" REPLICA IDENTITY FULL"))) {
      steps.note(
          "Tables keep the REPLICA IDENTITY FULL that Tidemark has given them on the source.");
    }
  }

  private void noteAny(String sentence, Stream<String> names) {
    String list = names.collect(Collectors.joining(", "));
    if (!list.isEmpty()) {
      steps.note(sentence.formatted(list));
    }
  }
}
