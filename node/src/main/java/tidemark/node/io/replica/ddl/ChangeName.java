package tidemark.node.io.replica.ddl;

import java.util.List;
import java.util.Objects;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;

/** What the status calls a schema change: its command, and the first of its tables. */
public final class ChangeName {
  private static final int TABLES_NAMED = 3;

  private ChangeName() {}

  public static String of(SchemaChange schemaChange, Catalog catalog) {
    List<Integer> ids =
        schemaChange instanceof SchemaChange.Ddl ddl
            ? ddl.examined()
            : schemaChange instanceof SchemaChange.Truncate truncate
                ? truncate.tables()
                : List.of();
    List<String> tables =
        ids.stream()
            .map(catalog.tablesById()::get)
            .filter(Objects::nonNull)
            .map(Table::qualifiedName)
            .limit(TABLES_NAMED)
            .toList();
    return (schemaChange.command() + " " + String.join(", ", tables)).strip();
  }
}
