package tidemark.node.io.replica.tables;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.UUID;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.site.TableStorage;
import tidemark.node.io.replica.storage.TrustedNames;

/** The SQL that fills a real table and indexes it. */
record RealStorage(Table table) implements TableStorage {
  /** The most arguments that a row constructor should have; an index row has only the hash. */
  private static final int HASHED_COLUMNS = 100;

  @Override
  public String rows() {
    return Sql.name(table);
  }

  @Override
  public String copyIn() {
    String columns = table.columns().isEmpty() ? "" : " (" + Sql.columns(table) + ")";
    return "COPY %s%s FROM STDIN".formatted(rows(), columns);
  }

  @Override
  public String truncate() {
    return "TRUNCATE ONLY " + rows();
  }

  /** It gets the source's name when the definitions are followed; see {@code indexes.sql}. */
  @Override
  public String createKey() {
    String name = newName("key");
    if (table.isKeyless()) {
      return table.columns().isEmpty() ? "" : createIndex("", name, keyDefinition());
    }
    return table.key().stream().anyMatch(Table.KeyColumn::isBytewise)
        ? "CREATE UNIQUE INDEX %1$s ON %2$s USING %3$s; ALTER TABLE ONLY %2$s REPLICA IDENTITY USING INDEX %1$s"
            .formatted(name, rows(), keyDefinition())
        : "ALTER TABLE ONLY %s ADD CONSTRAINT %s PRIMARY KEY (%s)"
            .formatted(rows(), name, keyColumns());
  }

  /** What follows {@code USING} for the index by which rows are found. */
  String keyDefinition() {
    return table.isKeyless()
        ? table.columns().stream()
            .limit(HASHED_COLUMNS)
            .map(column -> Sql.name(column.name()))
            .collect(joining(", ", "btree (tidemark_data.row_hash(ROW(", ")))"))
        : "btree (%s)".formatted(keyColumns());
  }

  private String keyColumns() {
    return table.key().stream().map(this::indexed).collect(joining(", "));
  }

  private String indexed(Table.KeyColumn key) {
    Table.Column column = table.columns().get(key.position());
    boolean hasOwnClass = column.typeOid() == TypeOid.BPCHAR || column.typeOid() == TypeOid.NAME;
    return Sql.name(column.name())
        + (key.isBytewise() ? " COLLATE \"C\"" + (hasOwnClass ? "" : " text_ops") : "");
  }

  @Override
  public String createIndex(String definition) {
    return TrustedNames.in(definition) + createIndex("", newName("index"), definition);
  }

  /**
   * {@code how} is empty or {@code CONCURRENTLY}. The definition's names have to be checked first.
   */
  String createIndex(String how, String name, String definition) {
    return "CREATE INDEX %s %s ON %s USING %s".formatted(how, name, rows(), definition);
  }

  @Override
  public List<String> holders() {
    return List.of(rows());
  }

  @Override
  public String shown(List<String> columns) {
    return columns.stream().map(Sql::name).collect(joining(", "));
  }

  @Override
  public String currentAt(Lsn lsn) {
    return "true";
  }

  @Override
  public String analyze() {
    return "ANALYZE " + rows();
  }

  /** The prefix tells it from users' indexes, and keeps it out of the way of the source's names. */
  static String newName(String kind) {
    return "_tm_%s_%s".formatted(kind, UUID.randomUUID().toString().replace("-", ""));
  }
}
