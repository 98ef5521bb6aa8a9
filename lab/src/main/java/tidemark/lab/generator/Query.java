package tidemark.lab.generator;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import tidemark.core.log.ByteWriter;

/** One question, put both ways: as SQL for the replica, and as a computation on the model. */
record Query(String sql, Function<DataModel, String> expected) {

  /** Every column of one row. Aggregated, so that a doubled row shows twice. */
  static Query row(WorkloadLayout layout, int table, long key) {
    RowValues rows = layout.rows().get(table);
    List<String> columns = rows.spec().key();
    String filter = quote(columns.get(0)) + " = " + key / rows.keysPerId();
    if (columns.size() == 2) {
      filter += " AND " + quote(columns.get(1)) + " = " + key % rows.keysPerId();
    }
    String sql = "SELECT string_agg(%s, ';') FROM %s WHERE %s";
    return new Query(
        sql.formatted(rowText(rows), name(rows), filter),
        model -> {
          ByteWriter text = new ByteWriter(256);
          int stamp = model.table(table).stamp(key);
          if (stamp != TableModel.ABSENT) {
            rows.writeRow(text, key, stamp, '|');
          }
          return new String(text.toArray(), StandardCharsets.UTF_8);
        });
  }

  /** The count, and a digest of every column, where the key's first column is in a range. */
  static Query range(WorkloadLayout layout, int table, long firstId, long lastId) {
    RowValues rows = layout.rows().get(table);
    String sql =
        "SELECT count(*) || ':' || coalesce(sum(('x' || left(md5(%s), 8))::bit(32)::bigint), 0)"
            + " FROM %s WHERE %s BETWEEN %d AND %d";
    String id = quote(rows.spec().key().get(0));
    return new Query(
        sql.formatted(rowText(rows), name(rows), id, firstId, lastId),
        model -> digest(rows, model.table(table), firstId, lastId));
  }

  /** The count and a checksum that the model keeps up to date, and so never has to scan for. */
  static Query wholeTable(WorkloadLayout layout, int table) {
    RowValues rows = layout.rows().get(table);
    String sql = "SELECT count(*) || ':' || coalesce(sum(%s # %s), 0) FROM %s";
    return new Query(
        sql.formatted(quote(rows.spec().key().get(0)), quote(rows.summedColumn()), name(rows)),
        model -> model.table(table).count() + ":" + model.table(table).checksum());
  }

  private static String digest(RowValues rows, TableModel table, long firstId, long lastId) {
    MessageDigest md5 = md5();
    ByteWriter text = new ByteWriter(256);
    long end = (Math.min(lastId, table.extent()) + 1) * rows.keysPerId();
    long count = 0;
    long sum = 0;
    for (long key = Math.max(0, firstId) * rows.keysPerId(); key < end; key++) {
      if (table.stamp(key) != TableModel.ABSENT) {
        text.clear();
        rows.writeRow(text, key, table.stamp(key), '|');
        md5.update(text.array(), 0, text.size());
        sum += Integer.toUnsignedLong(ByteBuffer.wrap(md5.digest()).getInt());
        count++;
      }
    }
    return count + ":" + sum;
  }

  private static MessageDigest md5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static String rowText(RowValues rows) {
    return rows.definition().columns().stream()
        .map(column -> quote(column.name()))
        .collect(Collectors.joining(", ", "concat_ws('|', ", ")"));
  }

  static String name(RowValues rows) {
    return "public." + quote(rows.spec().name());
  }

  static String quote(String name) {
    return '"' + name + '"';
  }
}
