package tidemark.node.io.replica.versions.storage;

import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.DeclaredIndexes;
import tidemark.node.io.replica.storage.TrustedNames;

/** The SQL for a table's indexes: those of its key, and the source's others. */
public record IndexLayout(TableLayout layout) {
  private static final int MAX_INDEX_COLUMNS = 32;

  /**
   * The key is the only thing kept unique: any other constraint would order rows across channels.
   */
  public String key() {
    Table table = layout.table();
    if (table.isKeyless()) {
      return "CREATE INDEX %s ON %s (%s)"
          .formatted(layout.name("digest"), layout.current(), layout.keyMatch().digest(""));
    }
    String key =
        table.key().stream()
            .map(c -> layout.column(c.position()))
            .collect(Collectors.joining(", "));
    // Any other key may already be as long as an index allows.
    boolean hasRoom =
        table.key().size() + 2 <= MAX_INDEX_COLUMNS
            && table.key().stream().allMatch(c -> layout.hasFixedLength(c.position()));
    // Undo's many versions of a busy row would make the key look far from unique, and joins large.
    String unique =
        table.key().size() > 1
            ? ""
            : "; ALTER TABLE ONLY %s ALTER %s SET (n_distinct_inherited = -1)"
                .formatted(layout.versions(), key);
    String undoKey = hasRoom ? key + ", _tm_to, _tm_from" : key;
    if (table.key().stream().noneMatch(Table.KeyColumn::isBytewise)) {
      return keyIndexes("UNIQUE ", key, undoKey) + unique;
    }
    // Writes find a row by its bytes, and readers by what the columns take for equal.
    String bytes =
        table.key().stream()
            .map(
                c ->
                    c.isBytewise()
                        ? "(" + layout.keyMatch().asIndexed(c) + ")"
                        : layout.column(c.position()))
            .collect(Collectors.joining(", "));
    return keyIndexes("UNIQUE ", bytes, bytes) + "; " + keyIndexes("", key, undoKey) + unique;
  }

  /** Takes back {@link #key} for a table that has one. */
  public String dropKey() {
    return """
        SELECT tidemark_data.discard_index(oid) FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE indrelid IN (%s::regclass, %s::regclass) AND relname ^@ 'key_'"""
        .formatted(Sql.literal(layout.current()), Sql.literal(layout.undo()));
  }

  private String keyIndexes(String kind, String current, String undo) {
    return "CREATE %sINDEX key_%s ON %s (%s); CREATE INDEX key_%s ON %s (%s)"
        .formatted(kind, newName(), layout.current(), current, newName(), layout.undo(), undo);
  }

  /** One of the source's indexes, on the current rows and, if it suits, on those in undo. */
  public String onBoth(String definition) {
    return TrustedNames.in(definition)
        + on("", layout.current(), definition)
        + (DeclaredIndexes.suitsUndo(definition) ? "; " + on("", layout.undo(), definition) : "");
  }

  /** See {@code compress_only()} in {@code storage.sql}. A column too many does no harm. */
  public String compressIndexedInUndo() {
    Table table = layout.table();
    List<String> key =
        table.key().stream().map(c -> table.columns().get(c.position()).name()).toList();
    String others = String.join(" ", wantedOn(layout.undo()));
    return compressInUndo(
        name -> key.contains(name) || others.contains(name.replace("\"", "\"\"")));
  }

  String compressInUndo(Predicate<String> column) {
    return layout.table().visibleColumns().stream()
        .filter(column)
        .map(Sql::literal)
        .collect(
            Collectors.joining(
                ", ",
                "SELECT tidemark_data.compress_only(to_regclass('" + layout.undo() + "'), ARRAY[",
                "]::name[])"));
  }

  /** The definitions of the indexes that this part of the storage is to have. */
  List<String> wantedOn(String storage) {
    return layout.table().indexes().stream()
        .filter(
            definition -> storage.equals(layout.current()) || DeclaredIndexes.suitsUndo(definition))
        .toList();
  }

  /**
   * The name sets it apart from the key's indexes. {@code how} is empty or {@code CONCURRENTLY}.
   * {@link TrustedNames} has to come first.
   */
  String on(String how, String storage, String definition) {
    return "CREATE INDEX %s %s ON %s USING %s".formatted(how, newName(), storage, definition);
  }

  /**
   * A name that PostgreSQL chooses is cut to 63 bytes, which can lose the table's id. Two tables
   * whose indexes are built at the same time could then be given the same one.
   */
  private String newName() {
    return "index_%s_%s"
        .formatted(UUID.randomUUID().toString().substring(0, 8), layout.table().oid());
  }
}
