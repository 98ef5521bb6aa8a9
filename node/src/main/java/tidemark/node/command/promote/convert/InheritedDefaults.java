package tidemark.node.command.promote.convert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.schema.Catalog;
import tidemark.node.command.promote.convert.Definitions.Column;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.command.promote.convert.Definitions.Stage;
import tidemark.node.command.promote.convert.Definitions.Statement;

/**
 * The defaults and generation expressions of the partitions and children that a reading of the
 * definitions lacks. The schema changes say which are their parents', and the reading has those.
 */
final class InheritedDefaults {
  private record Origin(Relation table, Column column) {}

  private final Catalog catalog;
  private final Map<Integer, Relation> read;
  private final Map<Integer, Relation> kept;
  private final Set<Integer> unread;
  private final Map<Integer, List<Statement>> known = new HashMap<>();
  private final List<Relation> tables = new ArrayList<>();
  private final List<Statement> statements = new ArrayList<>();
  private final List<String> missing = new ArrayList<>();

  /** The {@code definitions} have the tables' last names, and the columns' names as read. */
  InheritedDefaults(
      Catalog catalog,
      Definitions definitions,
      Map<Integer, Relation> read,
      Map<Integer, Relation> kept,
      Set<Integer> unread) {
    this.catalog = catalog;
    this.read = read;
    this.kept = kept;
    this.unread = unread;
    definitions.all(Statement.class).stream()
        .filter(each -> each.stage() == Stage.DEFAULT)
        .forEach(each -> known.computeIfAbsent(each.owner(), id -> new ArrayList<>()).add(each));
    new TreeSet<>(unread).stream().filter(kept::containsKey).map(kept::get).forEach(this::complete);
  }

  /** With their generated columns. */
  List<Relation> tables() {
    return tables;
  }

  List<Statement> statements() {
    return statements;
  }

  /** What the tables have on the source, and do not get. */
  List<String> missing() {
    return missing;
  }

  private void complete(Relation table) {
    tables.add(
        new Relation(
            table.owner(),
            table.name(),
            table.unlogged(),
            table.columns().stream().map(column -> complete(table, column)).toList(),
            table.partitionKey(),
            table.keyPortability(),
            table.parents(),
            table.bound()));
  }

  private Column complete(Relation table, Column column) {
    if (!column.generated().isEmpty() || !defaultsOf(table).containsKey(column.number())) {
      return column;
    }
    Optional<Origin> origin = originOf(table, column);
    Optional<Column> generated = origin.map(Origin::column).filter(it -> !it.generated().isEmpty());
    if (generated.isPresent()) {
      Column it = generated.get();
      return new Column(
          column.number(),
          column.name(),
          column.type(),
          column.notNull(),
          it.generated(),
          it.virtual());
    }
    String subject =
        "the default of %s.%s".formatted(catalog.nameOf(table.owner()), column.unquoted());
    origin
        .flatMap(this::setDefault)
        .map(clause -> "ALTER TABLE ONLY " + table.name() + clause)
        .ifPresentOrElse(
            sql -> statements.add(new Statement(Stage.DEFAULT, table.owner(), 0, subject, sql)),
            () -> missing.add(subject));
    return column;
  }

  private Map<Integer, Boolean> defaultsOf(Relation table) {
    return catalog.source().relations().get(table.owner()).defaults();
  }

  /** The nearest table of the reading above it, if the expression is that one's. */
  private Optional<Origin> originOf(Relation table, Column column) {
    if (!unread.contains(table.owner())) {
      return Optional.of(new Origin(table, column));
    } else if (!defaultsOf(table).getOrDefault(column.number(), false)) {
      return Optional.empty();
    }
    return catalog.source().relations().get(table.owner()).parents().stream()
        .limit(1)
        .filter(kept::containsKey)
        .map(kept::get)
        .flatMap(
            parent ->
                parent.columns().stream()
                    .filter(each -> each.unquoted().equals(column.unquoted()))
                    .flatMap(each -> originOf(parent, each).stream()))
        .findAny();
  }

  /** What follows the table's name in the statement that sets the default. */
  private Optional<String> setDefault(Origin origin) {
    int id = origin.table().owner();
    String alter = "ALTER TABLE ONLY " + origin.table().name();
    return read.getOrDefault(id, origin.table()).columns().stream()
        .filter(then -> then.number() == origin.column().number())
        .flatMap(
            then ->
                known.getOrDefault(id, List.of()).stream()
                    .map(Statement::sql)
                    .filter(sql -> sql.startsWith(alter + " ALTER " + then.name() + " SET ")))
        .map(sql -> sql.substring(alter.length()))
        .findAny();
  }
}
