package tidemark.node.io.source.physical;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.core.wal.catalog.Catalog;
import tidemark.core.wal.catalog.CatalogColumns;
import tidemark.core.wal.catalog.CatalogColumns.Column;
import tidemark.core.wal.catalog.CatalogRow;
import tidemark.core.wal.catalog.CatalogRow.PrintedDefault;
import tidemark.core.wal.catalog.CatalogSnapshot;
import tidemark.node.base.postgres.Sql;

/**
 * The query for one catalog's rows. It gives each in binary form, from which the stored bytes are
 * put together up to the first value that SQL does not show.
 */
final class CatalogQuery {
  private static final int TUPLE_HEADER_BYTES = 23;

  private static final String DEFAULTS =
      """
      , array_to_string(attmissingval, ''), atttypid::int4, CASE WHEN atthasmissing THEN (
        SELECT oid::int4 FROM pg_enum WHERE enumtypid = atttypid AND enumlabel = array_to_string(attmissingval, '')) END""";

  /** How a column's stored bytes follow from its binary form. */
  enum Form {
    NUMBER("c.{column}"),
    NAME("c.{column}"),
    VECTOR("c.{column}"),
    /** Empty unless it is stored as it is, after a header of one byte. */
    SHORT_TEXT(
        "CASE WHEN pg_column_size(c.{column}) = octet_length(c.{column}) + 1 AND octet_length(c.{column}) < 127"
            + " THEN c.{column} WHEN c.{column} IS NOT NULL THEN '' END"),
    /** They do not, so it is only null or empty. */
    HIDDEN("CASE WHEN c.{column} IS NOT NULL THEN '' END");

    private final String expression;

    Form(String expression) {
      this.expression = expression;
    }
  }

  /** A row of {@code catalog-columns.sql}. */
  record Field(int catalog, Column column, Form form) {
    static Field read(ResultSet row) throws SQLException {
      int alignment = Column.alignmentOf(row.getString("attalign").charAt(0));
      return new Field(
          row.getInt("attrelid"),
          new Column(row.getString("attname"), row.getInt("attlen"), alignment),
          Form.valueOf(row.getString("form")));
    }

    private String expression() {
      return Sql.fill(form.expression, unused -> Sql.name(column.name()));
    }
  }

  private final List<Field> fields;
  private final CatalogColumns columns;
  private final ByteBuffer stored = ByteBuffer.allocate(8192).order(ByteOrder.LITTLE_ENDIAN);

  CatalogQuery(Catalog catalog, List<Field> fieldsOfAll) {
    fields = fieldsOfAll.stream().filter(field -> field.catalog() == catalog.oid()).toList();
    columns = new CatalogColumns(catalog, fields.stream().map(Field::column).toList());
  }

  CatalogColumns columns() {
    return columns;
  }

  String cursor() {
    return "rows_of_" + columns.catalog();
  }

  String declaration() {
    return "DECLARE %s CURSOR WITH HOLD FOR SELECT record_send(ROW(ctid, pg_column_size(c.*), %s))%s FROM %s c;"
        .formatted(
            cursor(),
            fields.stream().map(Field::expression).collect(Collectors.joining(", ")),
            columns.catalog() == Catalog.ATTRIBUTE ? DEFAULTS : ", NULL",
            columns.catalog());
  }

  /** Returns the row with its place. The binary form has each value's type and length before it. */
  Map.Entry<Long, CatalogRow> read(ResultSet row) throws SQLException {
    ByteBuffer sent = ByteBuffer.wrap(row.getBytes(1)).position(Integer.BYTES);
    lengthOfNext(sent);
    long tid = CatalogSnapshot.tid(sent.getInt(), sent.getShort());
    lengthOfNext(sent);
    int tupleBytes = sent.getInt();
    long present = 0;
    boolean known = true;
    stored.clear();
    for (int i = 0; i < fields.size(); i++) {
      int length = lengthOfNext(sent);
      if (length >= 0) {
        int end = sent.position() + length;
        present |= 1L << i;
        known = known && store(fields.get(i), sent, length);
        sent.position(end);
      }
    }
    int bitmapBytes = Long.bitCount(present) == fields.size() ? 0 : (fields.size() + 7) / 8;
    int length = tupleBytes - ((TUPLE_HEADER_BYTES + bitmapBytes + 7) & -8);
    byte[] bytes = new byte[stored.position()];
    stored.get(0, bytes);
    String text = row.getString(2);
    PrintedDefault printed =
        text == null ? null : new PrintedDefault(row.getInt(3), text, row.getInt(4));
    return Map.entry(tid, new CatalogRow(columns, present, bytes, length, printed));
  }

  /** Negative for a null. */
  private static int lengthOfNext(ByteBuffer sent) {
    return (int) sent.getLong();
  }

  /** Returns whether the value's stored bytes are known. */
  private boolean store(Field field, ByteBuffer sent, int length) {
    if (length == 0 && field.form() != Form.NAME) {
      return false;
    }
    switch (field.form()) {
      case SHORT_TEXT ->
          stored.put((byte) ((length + 1) << 1 | 1)).put(sent.slice(sent.position(), length));
      case NAME ->
          stored
              .put(sent.slice(sent.position(), length))
              .put(new byte[field.column().length() - length]);
      case NUMBER -> storeNumber(sent, length);
      case VECTOR -> storeVector(sent);
      case HIDDEN -> throw new IllegalStateException("a hidden value was sent");
    }
    return true;
  }

  private void storeNumber(ByteBuffer sent, int length) {
    padTo(length);
    int start = sent.position();
    for (int i = length - 1; i >= 0; i--) {
      stored.put(sent.get(start + i));
    }
    sent.position(start + length);
  }

  /** Both forms have the dimensions, a zero, the element type, and each dimension's two numbers. */
  private void storeVector(ByteBuffer sent) {
    padTo(Integer.BYTES);
    int start = stored.position();
    int dimensions = sent.getInt();
    stored.putInt(0).putInt(dimensions).putInt(sent.getInt()).putInt(sent.getInt());
    int count = dimensions == 0 ? 0 : sent.getInt();
    if (dimensions > 0) {
      stored.putInt(count).putInt(sent.getInt());
    }
    for (int i = 0; i < count; i++) {
      storeNumber(sent, sent.getInt());
    }
    stored.putInt(start, (stored.position() - start) << 2);
  }

  private void padTo(int alignment) {
    while (stored.position() % alignment != 0) {
      stored.put((byte) 0);
    }
  }
}
