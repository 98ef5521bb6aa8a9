package tidemark.lab.fuzz;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tidemark.node.Json;

/** The workload's objects on the source. All names are quoted, and ready to be put into SQL. */
record SchemaSnapshot(
    int version,
    List<String> schemas,
    List<String> collations,
    List<Table> tables,
    List<UserType> types) {
  private static final String QUERY = SimpleQueries.resource("schema-snapshot.sql");

  /** A computed column is a generated or identity column, which takes no values. */
  record Column(
      String name,
      String type,
      boolean computed,
      boolean notNull,
      boolean inherited,
      boolean partitionKey) {}

  record Index(String name, boolean unique, boolean primary) {}

  /** The strategy is {@code l}, {@code r} or {@code h}, and empty unless it is partitioned. */
  record Table(
      String name,
      String schema,
      List<Column> columns,
      String strategy,
      boolean partition,
      boolean typed,
      boolean unlogged,
      boolean detaching,
      List<String> parents,
      List<String> constraints,
      List<Index> indexes) {
    boolean partitioned() {
      return !strategy.isEmpty();
    }

    /** Neither partitioned nor a partition. */
    boolean plain() {
      return !partitioned() && !partition;
    }

    List<Column> columnsThat(Predicate<Column> condition) {
      return columns.stream().filter(condition).toList();
    }

    /** Each column's name and type, in order of name. */
    List<String> shape() {
      return columns.stream().map(each -> each.name() + " " + each.type()).sorted().toList();
    }
  }

  /** The kind is as in {@code pg_type.typtype}: enum, domain, composite or range. */
  record UserType(
      String name, char kind, List<String> labels, String base, List<Column> attributes) {}

  static SchemaSnapshot read(Connection source) throws SQLException {
    return Json.read(SimpleQueries.value(source, QUERY), SchemaSnapshot.class);
  }

  List<Table> tablesThat(Predicate<Table> condition) {
    return tables.stream().filter(condition).toList();
  }

  List<UserType> typesOfKind(char kind) {
    return types.stream().filter(type -> type.kind() == kind).toList();
  }

  Optional<UserType> type(String name) {
    return types.stream().filter(type -> type.name().equals(name)).findFirst();
  }
}
