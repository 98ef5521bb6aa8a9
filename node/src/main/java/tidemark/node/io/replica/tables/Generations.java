package tidemark.node.io.replica.tables;

import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Ints;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.tables.Generation;
import tidemark.core.tables.Renewals;
import tidemark.core.tables.wire.TargetTable;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.TrustedNames;

/**
 * Makes what a leader fills out of sight: {@link Generation}s, and a table's early columns. All of
 * it happens in the caller's transaction; see {@code generations.sql}.
 */
public record Generations(Session session) {
  /**
   * Creates it empty, with the indexes that its table will have.
   *
   * @param isInAHurry whether later commits wait for what is not written by its own. A keyless
   *     table's index then comes afterwards, since it would take three quarters of the time.
   */
  public TargetTable create(Generation generation, boolean isInAHurry) throws SQLException {
    Table table =
        withTypeNames(generation.table()).named("tidemark_data", RealStorage.newName("next"));
    RealTable real = new RealSchema(Catalog.of(List.of(table))).get(table.id());
    boolean hasVirtualColumns = TablesLayout.hasVirtualColumns(session);
    List<Integer> present =
        generation.earlier().stream()
            .flatMap(earlier -> earlier.allColumns().stream())
            .map(Table.Column::number)
            .toList();
    session.execute(SchemaScript.checks(real));
    int oid =
        (int)
            session.number(
                "SELECT tidemark_data.create_generation(?, ?::name, ?, ?)::oid::int4",
                table.id(),
                table.name(),
                present.stream()
                    .map(it -> real.column(it).map(c -> c.definition(hasVirtualColumns)))
                    .map(definition -> definition.orElse(null))
                    .toArray(String[]::new),
                real.columns().stream()
                    .filter(column -> !present.contains(column.number()))
                    .map(column -> column.definition(hasVirtualColumns))
                    .toArray(String[]::new));
    RealStorage storage = new RealStorage(table);
    boolean putsOffKey = isInAHurry && table.isKeyless() && !table.columns().isEmpty();
    if (putsOffKey) {
      session.call(
          "INSERT INTO tidemark_data.missing_key VALUES (?::int4::oid, ?, false)",
          oid,
          storage.keyDefinition());
    } else {
      session.execute(storage.createKey());
    }
    List<String> indexes =
        session.texts(
            "SELECT tidemark_data.wanted_indexes(?, ?::int4::oid, ?, ?, ?)",
            table.id(),
            oid,
            table.isKeyless() && !putsOffKey,
            generation.earlier().map(Table::indexes).orElse(List.of()).toArray(String[]::new),
            table.indexes().toArray(String[]::new));
    session.execute(
        indexes.stream()
            .map(definition -> Sql.literal(storage.createIndex(definition)))
            .map("SELECT tidemark_data.index_if_possible(%s)"::formatted)
            .collect(joining(";\n")));
    return TargetTable.of(oid);
  }

  private Table withTypeNames(Table table) throws SQLException {
    if (table.columns().stream().noneMatch(column -> column.type().isEmpty())) {
      return table;
    }
    List<String> names =
        session.texts(
            "SELECT format_type(type::oid, modifier) FROM unnest(?::int4[], ?::int4[]) each(type, modifier)",
            table.columns().stream().mapToInt(Table.Column::typeOid).toArray(),
            table.columns().stream().mapToInt(Table.Column::typeModifier).toArray());
    List<Table.Column> columns = new ArrayList<>();
    for (Table.Column it : table.columns()) {
      String type = it.type().isEmpty() ? names.get(columns.size()) : it.type();
      columns.add(new Table.Column(it.number(), it.name(), it.typeOid(), it.typeModifier(), type));
    }
    return table.with(columns, table.indexes(), 0);
  }

  /** Gives the table the columns that it has more in {@code to}. */
  public void addEarlyColumns(Table from, Table to) throws SQLException {
    List<Table.Column> added = to.columns().subList(from.columns().size(), to.columns().size());
    session.execute(TrustedNames.inTypesOf(added));
    session.call(
        "SELECT tidemark_data.add_early_columns(?, ?)",
        to.id(),
        added.stream().map(Table.Column::type).toArray(String[]::new));
  }

  /** Returns what {@link #hasColumns} has to find once the real ones have been added. */
  public List<String> removeEarlyColumns(Set<Integer> tables) throws SQLException {
    return session.texts("SELECT tidemark_data.remove_early_columns(?)", Ints.toArray(tables));
  }

  public boolean hasColumns(List<String> marks) throws SQLException {
    return marks.isEmpty()
        || session.queryBoolean(
            "SELECT tidemark_data.has_columns(?)", (Object) marks.toArray(String[]::new));
  }

  /** For one that this transaction has filled, and that its table does not get. */
  public void abandon(TargetTable generation) throws SQLException {
    session.call("INSERT INTO tidemark_data.retired_table VALUES (?::int4::oid)", generation.oid());
  }

  /** The statement for one that this transaction has filled. */
  static String takingOver(int table, TargetTable generation) {
    return "SELECT tidemark_data.take_over('%d', '%s', false)"
        .formatted(table, Integer.toUnsignedString(generation.oid()));
  }

  /** The statements that follow a schema change's own, each with a semicolon before it. */
  static String following(Set<Integer> wereRenewing, Renewals renewals) {
    StringBuilder script = new StringBuilder();
    String end = ";\nSELECT tidemark_data.end_renewal('%d', %s)";
    renewals.abandoned().forEach(id -> script.append(end.formatted(id, false)));
    renewals.finished().forEach(id -> script.append(end.formatted(id, true)));
    for (int id : renewals.renewing()) {
      if (!wereRenewing.contains(id) || renewals.abandoned().contains(id)) {
        script.append(";\nINSERT INTO tidemark_data.renewal VALUES ('%d')".formatted(id));
      }
    }
    return script.toString();
  }
}
