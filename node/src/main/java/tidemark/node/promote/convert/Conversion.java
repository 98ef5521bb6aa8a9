package tidemark.node.promote.convert;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.promote.convert.Definitions.Constraint;
import tidemark.node.promote.convert.Definitions.Index;
import tidemark.node.promote.convert.Definitions.Relation;
import tidemark.node.promote.convert.Definitions.Sequence;
import tidemark.node.promote.convert.Definitions.Stage;
import tidemark.node.promote.convert.Definitions.Statement;

/**
 * Plans the steps that give one server the source's definitions. A lone server gets them all. With
 * shards, those get what is about their own rows, and the head gets what clients see.
 */
public final class Conversion {
  private static final int VIRTUAL_COLUMNS_SINCE = 18;

  private final Role role;
  private final Outline outline;
  private final Spread spread;
  private final Steps steps;
  private final TableSteps tables;
  private final IndexSteps indexes;

  public Conversion(Session session, Role role, Outline outline, Spread spread, Steps steps)
      throws SQLException {
    this.role = role;
    this.outline = outline;
    this.spread = spread;
    this.steps = steps;
    Home home =
        role == Role.HEAD ? new ForeignTables(session, spread) : new LocalTables(session, spread);
    tables = new TableSteps(outline, home, steps);
    List<Index> wanted = outline.all(Index.class).stream().filter(i -> holds(i.owner())).toList();
    indexes = new IndexSteps(session, outline, wanted, steps);
  }

  static boolean hasVirtualColumns(Session session) throws SQLException {
    return session.connection().getMetaData().getDatabaseMajorVersion() >= VIRTUAL_COLUMNS_SINCE;
  }

  public void plan() throws SQLException {
    steps.require(
        Phase.OPEN, "the end of vouching", "UPDATE tidemark.promotion SET trusted = false");
    add(Stage.FOUNDATION);
    tables.setAsideIncomplete();
    List<List<Relation>> families = outline.families();
    for (List<Relation> family : families) {
      tables.convert(family);
    }
    List<List<Relation>> openLast = addIndexes(families);
    add(Stage.CODE);
    add(Stage.DEFAULT);
    add(Stage.ACCESS);
    indexes.addForMaterializedViews();
    outline.all(Constraint.class).forEach(this::add);
    List.of(Stage.RULE, Stage.TUNING, Stage.COMMENT).forEach(this::add);
    openLast.forEach(family -> tables.open(family, Phase.UNIQUE_INDEXES));
    for (Relation relation : families.stream().map(family -> family.get(0)).toList()) {
      if (relation.isPartitioned() && role != Role.HEAD) {
        steps.add(
            Phase.REFRESH, "the statistics of " + relation.name(), "ANALYZE " + relation.name());
      }
    }
    add(Stage.REFRESH);
    steps.add(Phase.TIDY, "Tidemark's schemas", Sql.load(getClass(), "tidy.sql"));
    if (role != Role.SHARD) {
      reportWhatCannotBe();
    }
  }

  /**
   * Opens each family as soon as its indexes are there. Returns those that have to wait longer: at
   * either end of a foreign key that cannot be added before such an index.
   */
  private List<List<Relation>> addIndexes(List<List<Relation>> families) {
    Set<Integer> awaitingKeys = indexes.endsOfLateKeys(foreignKeys());
    List<List<Relation>> openLast = new ArrayList<>();
    for (List<Relation> family : families) {
      boolean late = holds(family.get(0).owner()) && indexes.addFor(family);
      if (family.stream().anyMatch(relation -> awaitingKeys.contains(relation.owner()))) {
        openLast.add(family);
      } else {
        tables.open(family, late ? Phase.UNIQUE_INDEXES : Phase.OPEN);
      }
    }
    return openLast;
  }

  private List<Constraint> foreignKeys() {
    return outline.all(Constraint.class).stream()
        .filter(
            constraint -> role == Role.WHOLE && constraint.kind() == Constraint.Kind.FOREIGN_KEY)
        .toList();
  }

  /** Whether the rows of this table or materialized view are on this server. */
  private boolean holds(int owner) {
    return role == Role.WHOLE || (role == Role.HEAD) == outline.rowsOf(owner).isEmpty();
  }

  private void add(Stage stage) {
    Set<Integer> sequences =
        outline.all(Sequence.class).stream().map(Sequence::owner).collect(Collectors.toSet());
    Set<Integer> onShard =
        stage == Stage.ACCESS ? Sets.difference(foundationsAndRows(), sequences) : Set.of();
    for (Statement statement : outline.all(Statement.class)) {
      boolean here =
          switch (stage) {
            case FOUNDATION -> role != Role.SHARD || !sequences.contains(statement.owner());
            case ACCESS -> role != Role.SHARD || onShard.contains(statement.owner());
            case TUNING -> holds(statement.owner());
            default -> role != Role.SHARD;
          };
      if (statement.stage() != stage || !here) {
        continue;
      }
      if (stage == Stage.REFRESH) {
        steps.add(
            Phase.REFRESH,
            statement.subject(),
            "SET LOCAL search_path TO DEFAULT; " + statement.sql());
      } else {
        steps.add(Phase.CONVERT, statement.subject(), statement.sql());
      }
    }
  }

  /** What a shard has gets its owner there too, as whom its indexes are built. */
  private Set<Integer> foundationsAndRows() {
    return outline.all(Statement.class).stream()
        .filter(each -> each.stage() == Stage.FOUNDATION || !outline.rowsOf(each.owner()).isEmpty())
        .map(Statement::owner)
        .collect(Collectors.toSet());
  }

  private void add(Constraint constraint) {
    String kind = constraint.kind() == Constraint.Kind.DOMAIN ? "DOMAIN" : "TABLE";
    String subject = "constraint %s on %s".formatted(constraint.name(), constraint.target());
    String alter = "ALTER %s %s ".formatted(kind, constraint.target());
    String add =
        alter + "ADD CONSTRAINT " + Sql.name(constraint.name()) + " " + constraint.definition();
    // One that the source has not validated says so itself.
    String unchecked = constraint.valid() ? add + " NOT VALID" : add;
    String validate = alter + "VALIDATE CONSTRAINT " + Sql.name(constraint.name());
    if (constraint.kind() != Constraint.Kind.FOREIGN_KEY) {
      if (constraint.kind() == Constraint.Kind.DOMAIN || holds(constraint.owner())) {
        String vouch = TableSteps.call("vouch", kind, constraint.target(), constraint.name());
        boolean vouched = constraint.valid() && steps.constraintsAreProven();
        steps.add(Phase.CONVERT, subject, vouched ? unchecked + "; " + vouch : unchecked);
        if (constraint.valid() && !vouched) {
          steps.add(Phase.VALIDATION, "validating " + subject, validate);
        }
      }
    } else if (role == Role.HEAD) {
      steps.leaveOut(subject, "foreign keys cannot be enforced across shards");
    } else if (role == Role.WHOLE) {
      if (outline.relation(constraint.owner()).filter(Relation::isPartitioned).isPresent()) {
        // It takes over the keys of the partitions, once they are valid.
        steps.add(Phase.REFRESH, subject, add);
        return;
      }
      steps.add(
          indexes.isLate(constraint.index()) ? Phase.UNIQUE_INDEXES : Phase.CONVERT,
          subject,
          unchecked);
      if (constraint.valid()) {
        steps.add(Phase.FOREIGN_KEYS, "validating " + subject, validate);
      }
    }
  }

  private void reportWhatCannotBe() {
    outline
        .notReplicated()
        .forEach(table -> steps.leaveOut("table " + table.name(), "it was not replicated"));
    outline.all(Statement.class).stream()
        .filter(statement -> statement.stage() == Stage.UNSUPPORTED)
        .forEach(
            statement ->
                steps.leaveOut(statement.subject(), "promotion does not make such objects"));
    for (Index index : outline.all(Index.class)) {
      outline
          .table(index.owner())
          .filter(table -> spread.onlyShard(table).isEmpty())
          .filter(table -> index.exclusion() || (index.unique() && !Spread.isByKey(table, index)))
          .ifPresent(
              table ->
                  steps.note(
                      "Each shard enforces %s among its own rows only."
                          .formatted(index.qualifiedName())));
    }
  }
}
