package tidemark.core.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tidemark.core.wal.SyntheticWal.TABLE;
import static tidemark.core.wal.SyntheticWal.TOAST_TABLE;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.wal.catalog.Catalog;
import tidemark.core.wal.catalog.CatalogColumns;
import tidemark.core.wal.catalog.CatalogColumns.Column;
import tidemark.core.wal.catalog.CatalogRow;
import tidemark.core.wal.catalog.CatalogSnapshot;
import tidemark.core.wal.catalog.CatalogSnapshot.Table;
import tidemark.core.wal.catalog.CatalogSnapshot.Visibility;

/**
 * The catalogs for {@link SyntheticWal}, with only the columns that are used, and no padding. Each
 * is in a file with its own OID, and has its rows on the first page.
 */
final class SyntheticCatalogs {
  private static final int SCHEMA = 2200;
  private static final int PUBLICATION = 30_000;

  private SyntheticCatalogs() {}

  static CatalogFollower follower() {
    return follower(new Visibility(3, Set.of()), SyntheticWal.START);
  }

  static CatalogFollower follower(Visibility visibility, Lsn readAt) {
    return new CatalogFollower(
        new CatalogSnapshot(SyntheticWal.SERVER, List.of("all"), visibility, readAt, tables()),
        new PageImages(SyntheticWal.NO_LZ4, (frame, at, length, target) -> -1),
        1 << 20);
  }

  /** The first row of {@code pg_class}. */
  static byte[] tableRow(String name, int filenode) {
    return bytesOf(relation(TABLE, name, filenode, TOAST_TABLE, 0));
  }

  /** A row of {@code pg_class} for a relation that is made to take another's rows. */
  static byte[] transientRow(int oid, int rewritten) {
    return bytesOf(relation(oid, "transient", 0, 0, rewritten));
  }

  /** The only row of {@code pg_namespace}. */
  static byte[] schemaRow(String name) {
    return bytesOf(List.of(SCHEMA, name));
  }

  private static List<Table> tables() {
    List<List<?>> relations = new ArrayList<>();
    relations.add(relation(TABLE, "notes", TABLE, TOAST_TABLE, 0));
    relations.add(relation(TOAST_TABLE, "toast", TOAST_TABLE, 0, 0));
    for (Catalog catalog : Catalog.values()) {
      relations.add(relation(catalog.oid(), catalog.toString(), 0, 0, 0));
    }
    return List.of(
        table(
            Catalog.CLASS,
            "oid relname relnamespace reltype relam relfilenode reltablespace reltoastrelid relpersistence relkind relnatts relchecks relreplident relrewrite",
            relations),
        table(
            Catalog.ATTRIBUTE,
            "attrelid attname atttypid attnum atttypmod attgenerated attisdropped atthasmissing",
            List.of(
                List.of(TABLE, "id", 23, (short) 1, -1, '\0', false, false),
                List.of(TABLE, "body", 25, (short) 2, -1, '\0', false, false))),
        table(
            Catalog.TYPE,
            "oid typname typlen typtype typalign typoutput",
            List.of(
                List.of(23, "int4", (short) 4, 'b', 'i', 43),
                List.of(25, "text", (short) -1, 'b', 'i', 47))),
        table(
            Catalog.PROC,
            "oid prolang prosrc",
            List.of(
                List.of(43, 12, "int4out".getBytes(UTF_8)),
                List.of(47, 12, "textout".getBytes(UTF_8)))),
        table(Catalog.NAMESPACE, "oid nspname", List.of(List.of(SCHEMA, "public"))),
        table(
            Catalog.PUBLICATION,
            "oid pubname pubinsert pubupdate pubdelete pubtruncate puballtables pubviaroot",
            List.of(List.of(PUBLICATION, "all", true, true, true, true, false, false))),
        table(
            Catalog.PUBLICATION_REL,
            "prpubid prrelid prqual prattrs",
            List.of(List.of(PUBLICATION, TABLE))),
        table(Catalog.INDEX, "indrelid", List.of()),
        table(Catalog.ENUM, "enumtypid", List.of()),
        table(Catalog.RANGE, "rngtypid", List.of()),
        table(Catalog.PUBLICATION_NAMESPACE, "pnpubid", List.of()),
        table(Catalog.TS_CONFIG, "oid", List.of()),
        table(Catalog.TS_DICT, "oid", List.of()),
        table(Catalog.INHERITS, "inhrelid inhparent", List.of()));
  }

  private static List<?> relation(int oid, String name, int filenode, int toast, int rewritten) {
    return List.of(
        oid, name, SCHEMA, 0, 2, filenode, 0, toast, 'p', 'r', (short) 2, (short) 0, 'd',
        rewritten);
  }

  /** A column takes its length from the first row. Those that a row lacks are null. */
  private static Table table(Catalog catalog, String names, List<? extends List<?>> rows) {
    List<?> first = rows.isEmpty() ? List.of() : rows.get(0);
    List<Column> all = new ArrayList<>();
    for (String name : names.split(" ", -1)) {
      Object value = all.size() < first.size() ? first.get(all.size()) : Integer.valueOf(0);
      all.add(new Column(name, value instanceof byte[] ? -1 : bytesOf(List.of(value)).length, 1));
    }
    CatalogColumns columns = new CatalogColumns(catalog, all);
    Map<Long, CatalogRow> byTid = new HashMap<>();
    for (List<?> row : rows) {
      byte[] bytes = bytesOf(row);
      byTid.put(
          byTid.size() + 1L,
          new CatalogRow(columns, (1L << row.size()) - 1, bytes, bytes.length, null));
    }
    return new Table(columns, SyntheticWal.SERVER.file(0, catalog.oid()), byTid);
  }

  /** A string is a {@code name}, and an array of bytes a {@code text}. */
  private static byte[] bytesOf(List<?> values) {
    byte[] bytes = new byte[200];
    ByteBuffer out = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    for (Object value : values) {
      if (value instanceof Integer number) {
        out.putInt(number);
      } else if (value instanceof Short number) {
        out.putShort(number);
      } else if (value instanceof Character code) {
        out.put((byte) code.charValue());
      } else if (value instanceof String name) {
        out.put(Arrays.copyOf(name.getBytes(UTF_8), 64));
      } else if (value instanceof byte[] text) {
        out.put((byte) (2 * text.length + 3)).put(text);
      } else {
        out.put((byte) (value.equals(true) ? 1 : 0));
      }
    }
    return Arrays.copyOf(bytes, out.position());
  }
}
