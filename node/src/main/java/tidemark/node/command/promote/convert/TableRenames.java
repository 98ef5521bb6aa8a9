package tidemark.node.command.promote.convert;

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
      return withQualifiers(statement, read.get(statement.owner())).renamed(this::applyTo);
    } else if (item instanceof Constraint constraint) {
      return constraint.renamed(this::applyTo);
    } else if (item instanceof Name name) {
      return name.renamed(this::applyTo);
    }
    return item instanceof Index index ? index.renamed(this::applyTo) : item;
  }

  /** A query qualifies its columns by the names that their tables had. */
  private Statement withQualifiers(Statement it, Relation table) {
    if (!HAVE_QUERIES.contains(it.stage())) {
      return it;
    }
    String sql = it.stage() == Stage.POLICY && table != null ? inPolicy(it.sql(), table) : it.sql();
    return new Statement(
        it.stage(),
        it.owner(),
        it.creates(),
        it.subject(),
        SqlText.withAliases(sql, names.keySet()));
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
    return SqlText.replaceRegclasses(
        SqlText.replaceNames(sql, name -> names.getOrDefault(name, name)), names);
  }
}
