package tidemark.node.command.promote.convert;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.Definitions.Constraint;
import tidemark.node.command.promote.convert.Definitions.Index;
import tidemark.node.command.promote.convert.Definitions.Item;
import tidemark.node.command.promote.convert.Definitions.Name;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.command.promote.convert.Definitions.Stage;
import tidemark.node.command.promote.convert.Definitions.Statement;

/**
 * The tables that have another name at the final LSN than in the definitions. Without this, a table
 * that has taken another's name would get that one's grants and constraints.
 *
 * @param names from the qualified name in the definitions to that at the final LSN
 */
record TableRenames(Map<String, String> names) {
  private static final Set<Stage> HAVE_QUERIES = Set.of(Stage.CODE, Stage.RULE, Stage.POLICY);
  private static final Set<String> IMPLICIT_ALIASES = Set.of("old", "new", "excluded");

  /** Fails in a statement's place, so that the object is listed, and so is all that needs it. */
  private static final String AMBIGUOUS =
      "DO 'BEGIN RAISE ''a name in it may be a column or a table that was renamed''; END'";

  static TableRenames between(Map<Integer, Relation> read, Map<Integer, Relation> kept) {
    Map<String, String> names = new HashMap<>();
    for (Relation now : kept.values()) {
      String then = read.getOrDefault(now.owner(), now).name();
      if (!then.equals(now.name())) {
        names.put(then, now.name());
      }
    }
    return new TableRenames(names);
  }

  Definitions applyTo(Definitions definitions, Set<Integer> except) {
    if (names.isEmpty()) {
      return definitions;
    }
    Map<Integer, Relation> read = new HashMap<>();
    definitions.all(Relation.class).forEach(table -> read.put(table.owner(), table));
    return new Definitions(
        definitions.items().stream()
            .map(item -> except.contains(item.owner()) ? item : applyTo(item, read))
            .toList());
  }

  private Item applyTo(Item item, Map<Integer, Relation> read) {
    if (item instanceof Statement statement) {
      return withQualifiers(statement, read).renamed(this::applyTo);
    } else if (item instanceof Constraint constraint) {
      return constraint.renamed(this::applyTo);
    } else if (item instanceof Name name) {
      return name.renamed(this::applyTo);
    }
    return item instanceof Index index ? index.renamed(this::applyTo) : item;
  }

  /** A query qualifies its columns by the names that their tables had. */
  private Statement withQualifiers(Statement it, Map<Integer, Relation> read) {
    if (!HAVE_QUERIES.contains(it.stage())) {
      return it;
    }
    if (SqlText.whereColumnsCanBe(it.sql(), names.keySet()).stream()
        .anyMatch(name -> mayBeColumn(SqlText.parts(name), it.sql(), read.values()))) {
      return new Statement(it.stage(), it.owner(), it.creates(), it.subject(), AMBIGUOUS);
    }
    Relation table = read.get(it.owner());
    String sql = it.stage() == Stage.POLICY && table != null ? inPolicy(it.sql(), table) : it.sql();
    return new Statement(
        it.stage(),
        it.owner(),
        it.creates(),
        it.subject(),
        SqlText.withAliases(sql, names.keySet()));
  }

  /** Whether the query has something that is named like the schema, and may have such a column. */
  private static boolean mayBeColumn(List<String> name, String sql, Collection<Relation> tables) {
    return IMPLICIT_ALIASES.contains(name.get(0))
        || SqlText.names(sql).stream()
            .filter(other -> Iterables.getLast(SqlText.parts(other)).equals(name.get(0)))
            .anyMatch(
                other ->
                    tables.stream()
                        .noneMatch(it -> it.name().equals(other) && lacks(it, name.get(1))));
  }

  private static boolean lacks(Relation table, String column) {
    return table.columns().stream().noneMatch(it -> it.unquoted().equals(column));
  }

  /**
   * A policy's own table can have no alias. If a subquery might take the new name for one of its
   * own tables, the old one stays, and the policy fails.
   */
  private String inPolicy(String sql, Relation table) {
    String then = SqlText.parts(table.name()).get(1);
    String now = SqlText.parts(names.getOrDefault(table.name(), table.name())).get(1);
    if (SqlText.parts(sql).contains(now)) {
      return sql;
    }
    Map<List<String>, String> columns = new HashMap<>();
    table
        .columns()
        .forEach(it -> columns.put(List.of(then, it.unquoted()), Sql.name(now) + "." + it.name()));
    return SqlText.replaceQualifiedColumns(
        sql,
        name -> names.containsKey(name) ? name : columns.getOrDefault(SqlText.parts(name), name));
  }

  String applyTo(String sql) {
    return SqlText.replaceRegclasses(SqlText.replaceTables(sql, names), names);
  }
}
