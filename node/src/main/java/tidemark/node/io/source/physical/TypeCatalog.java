package tidemark.node.io.source.physical;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.wal.tuple.ColumnLayout;
import tidemark.core.wal.tuple.StoredType;
import tidemark.core.wal.tuple.StoredType.Storage;

/** Assembles column layouts from the rows of {@code pg_type} and {@code pg_attribute}. */
final class TypeCatalog {
  /**
   * A row of the cursor {@code layout_types}.
   *
   * @param outputFunction as {@link StoredType#base} takes it
   * @param innerType a domain's base type, a range's subtype, or an array's element type
   */
  record TypeRow(
      Storage storage,
      char kind,
      char delimiter,
      int relation,
      String outputFunction,
      int innerType,
      Map<Integer, String> labels) {

    static TypeRow read(ResultSet row) throws SQLException {
      Long[] labelOids = (Long[]) row.getArray("label_oids").getArray();
      String[] labelTexts = (String[]) row.getArray("labels").getArray();
      Map<Integer, String> labels = new HashMap<>();
      for (int i = 0; i < labelOids.length; i++) {
        labels.put(labelOids[i].intValue(), labelTexts[i]);
      }
      return new TypeRow(
          new Storage(
              (int) row.getLong("oid"),
              row.getString("typname"),
              row.getInt("typlen"),
              alignment(row.getString("typalign"))),
          row.getString("typtype").charAt(0),
          row.getString("typdelim").charAt(0),
          (int) row.getLong("typrelid"),
          row.getString("output_function"),
          (int) row.getLong("inner_type"),
          labels);
    }
  }

  /**
   * A row of the cursor {@code layout_attributes}.
   *
   * @param storage the attribute's own copy of its type's storage, which outlives a dropped type
   * @param generated empty for an ordinary column, "s" for stored or "v" for virtual
   */
  record AttributeRow(
      int relation,
      Storage storage,
      int typeModifier,
      boolean dropped,
      String generated,
      boolean key,
      Optional<String> missingValue) {

    static AttributeRow read(ResultSet row) throws SQLException {
      return new AttributeRow(
          (int) row.getLong("attrelid"),
          new Storage(
              (int) row.getLong("atttypid"),
              row.getString("attname"),
              row.getInt("attlen"),
              alignment(row.getString("attalign"))),
          row.getInt("atttypmod"),
          row.getBoolean("attisdropped"),
          row.getString("attgenerated"),
          row.getBoolean("is_key"),
          Optional.ofNullable(row.getString("missing_value")));
    }
  }

  private final int majorVersion;
  private final Map<Integer, TypeRow> types;
  private final Map<Integer, List<AttributeRow>> attributes;
  private final Map<Integer, StoredType> assembled = new HashMap<>();

  /** The attributes of each relation must be in their physical order. */
  TypeCatalog(int majorVersion, List<TypeRow> types, List<AttributeRow> attributes) {
    this.majorVersion = majorVersion;
    this.types = types.stream().collect(Collectors.toMap(type -> type.storage().oid(), row -> row));
    this.attributes = attributes.stream().collect(Collectors.groupingBy(AttributeRow::relation));
  }

  /** {@code pgoutput} never sends a virtual generated column, and a stored one only if asked to. */
  List<ColumnLayout> tableColumns(int table, boolean publishesStoredGenerated) {
    return columns(table, publishesStoredGenerated ? Set.of("", "s") : Set.of(""));
  }

  Set<Integer> rowTypeRelations() {
    return types.values().stream()
        .map(TypeRow::relation)
        .filter(relation -> relation != 0)
        .collect(Collectors.toUnmodifiableSet());
  }

  private List<ColumnLayout> columns(int relation, Set<String> printedGenerationKinds) {
    return attributes.getOrDefault(relation, List.of()).stream()
        .map(row -> column(row, printedGenerationKinds.contains(row.generated())))
        .toList();
  }

  private ColumnLayout column(AttributeRow row, boolean printedUnlessDropped) {
    return new ColumnLayout(
        row.storage().name(),
        row.storage().oid(),
        row.typeModifier(),
        row.dropped() ? StoredType.unsupported(row.storage()) : type(row.storage().oid()),
        printedUnlessDropped && !row.dropped(),
        row.key(),
        row.missingValue());
  }

  private StoredType type(int oid) {
    // Not computeIfAbsent, which forbids recursion.
    StoredType type = assembled.get(oid);
    if (type == null) {
      type = assemble(types.get(oid));
      assembled.put(oid, type);
    }
    return type;
  }

  private StoredType assemble(TypeRow row) {
    Storage storage = row.storage();
    if (row.kind() == 'd') {
      return type(row.innerType());
    }
    return switch (row.outputFunction()) {
      case "enum_out" -> StoredType.enumeration(storage, row.labels());
      case "range_out" -> StoredType.range(storage, type(row.innerType()));
      case "multirange_out" -> StoredType.multirange(storage, type(row.innerType()));
      case "record_out" ->
          StoredType.composite(storage, columns(row.relation(), Set.of("", "s", "v")));
      case "array_out" ->
          StoredType.array(
              storage,
              row.innerType(),
              type(row.innerType()),
              types.get(row.innerType()).delimiter());
      default -> StoredType.base(storage, row.outputFunction(), majorVersion);
    };
  }

  /** The codes are for char, short, int and double. */
  private static int alignment(String code) {
    return 1 << "csid".indexOf(code);
  }
}
