package tidemark.core.wal;

import static tidemark.core.wal.catalog.CatalogSnapshot.tid;

import java.util.Arrays;
import java.util.List;
import tidemark.core.wal.WalRecord.Block;
import tidemark.core.wal.catalog.CatalogColumns;
import tidemark.core.wal.catalog.CatalogRow;
import tidemark.core.wal.catalog.FollowedCatalogs;
import tidemark.core.wal.catalog.FollowedCatalogs.Author;

/**
 * Repeats what one record does to a followed catalog. Unlike a table's row, a catalog's is logged
 * only as recovery needs it: within a page image if there is one, or as a difference.
 */
final class CatalogRecords {
  private static final int INITIALIZES_PAGE = 0x80;
  private static final int UPDATE_HAS_PREFIX = 0x20;
  private static final int UPDATE_HAS_SUFFIX = 0x40;

  private static final int PAGE_LOWER_OFFSET = 12;
  private static final int PAGE_HEADER_BYTES = 24;
  private static final int NORMAL_ITEM = 1;

  /** A record's tuple begins this far into the tuple on a page, at {@code t_infomask2}. */
  private static final int UNLOGGED_HEADER_BYTES = 18;

  private static final int LOGGED_HEADER_BYTES = 5;

  // The bits of t_infomask.
  private static final int HAS_NULLS = 0x0001;
  private static final int XMAX_ONLY_LOCKS = 0x0080;
  private static final int XMIN_FROZEN = 0x0300;
  private static final int XMAX_INVALID = 0x0800;
  private static final int XMAX_IS_MULTI = 0x1000;

  private final WalRecord record;
  private final FollowedCatalogs catalogs;
  private final PageImages images;
  private final CatalogColumns columns;
  private final List<Block> blocks;

  /** The first block's page, once it is needed. */
  private byte[] firstPage;

  CatalogRecords(WalRecord record, FollowedCatalogs catalogs, PageImages images) {
    this.record = record;
    this.catalogs = catalogs;
    this.images = images;
    columns = catalogs.columnsIn(record.file());
    blocks = record.mainForkBlocks();
  }

  void write(RowRecord kind, Author author) {
    int flags = kind.flagsOfCatalogWrite(record);
    switch (kind) {
      case INSERT -> insert(author, record.mainUint16(0), 0, record.blockLength());
      case MULTI_INSERT -> multiInsert(author);
      case UPDATE -> update(author, flags);
      case DELETE -> catalogs.delete(author, record.file(), onFirstPage(record.mainUint16(4)));
    }
  }

  /** The record has whole pages, as a rewrite logs them. */
  void copyPages() {
    for (Block block : blocks) {
      byte[] page = pageOf(block);
      int items = (LittleEndian.uint16(page, PAGE_LOWER_OFFSET) - PAGE_HEADER_BYTES) / 4;
      for (int item = 1; item <= items; item++) {
        CatalogRow row = rowOn(page, item);
        int tuple = itemPointer(page, item) & 0x7FFF;
        int mask = LittleEndian.uint16(page, tuple + UNLOGGED_HEADER_BYTES + 2);
        boolean deleted = (mask & (XMAX_INVALID | XMAX_ONLY_LOCKS)) == 0;
        if (deleted && (mask & XMAX_IS_MULTI) != 0) {
          throw record.unsupported("copies a catalog's row that was locked and updated at once");
        }
        catalogs.copied(
            record.file(),
            tid(block.number(), item),
            row,
            (mask & XMIN_FROZEN) == XMIN_FROZEN ? 0 : LittleEndian.int32(page, tuple),
            deleted ? LittleEndian.int32(page, tuple + 4) : 0);
      }
    }
  }

  private void insert(Author author, int item, int offset, int length) {
    catalogs.insert(author, record.file(), onFirstPage(item), newRow(item, offset, length));
  }

  private void multiInsert(Author author) {
    int offset = 0;
    for (int i = 0; i < record.mainUint16(2); i++) {
      offset += offset & 1;
      int length = record.blockLength() == 0 ? 0 : LOGGED_HEADER_BYTES + blockUint16(offset);
      int item = (record.info() & INITIALIZES_PAGE) != 0 ? i + 1 : record.mainUint16(4 + 2 * i);
      insert(author, item, offset + 2, length);
      offset += 2 + length;
    }
  }

  private void update(Author author, int flags) {
    int shared = record.blockLength() == 0 ? 0 : flags;
    int prefixEnd = (shared & UPDATE_HAS_PREFIX) == 0 ? 0 : 2;
    int suffixEnd = prefixEnd + ((shared & UPDATE_HAS_SUFFIX) == 0 ? 0 : 2);
    int item = record.mainUint16(12);
    catalogs.update(
        author,
        record.file(),
        tid(blocks.get(blocks.size() - 1).number(), record.mainUint16(4)),
        onFirstPage(item),
        prefixEnd == 0 ? 0 : blockUint16(0),
        newRow(item, suffixEnd, record.blockLength() - suffixEnd),
        suffixEnd == prefixEnd ? 0 : blockUint16(prefixEnd));
  }

  private long onFirstPage(int item) {
    return tid(blocks.get(0).number(), item);
  }

  private int blockUint16(int offset) {
    return LittleEndian.uint16(record.bytes(), record.blockIndex(offset, 2));
  }

  private CatalogRow newRow(int item, int offset, int length) {
    if (record.blockLength() > 0) {
      return row(record.bytes(), record.blockIndex(offset, length), length);
    }
    firstPage = firstPage == null ? pageOf(blocks.get(0)) : firstPage;
    return rowOn(firstPage, item);
  }

  private byte[] pageOf(Block block) {
    return images.restore(
        record, block.image().orElseThrow(() -> record.malformed("has neither a row nor a page")));
  }

  private int itemPointer(byte[] page, int item) {
    int at = PAGE_HEADER_BYTES + 4 * (item - 1);
    int pointer = item < 1 || at >= page.length ? 0 : LittleEndian.int32(page, at);
    if ((pointer >> 15 & 3) != NORMAL_ITEM || (pointer & 0x7FFF) + (pointer >>> 17) > page.length) {
      throw record.malformed("names a row that its page does not have");
    }
    return pointer;
  }

  private CatalogRow rowOn(byte[] page, int item) {
    int pointer = itemPointer(page, item);
    return row(
        page, (pointer & 0x7FFF) + UNLOGGED_HEADER_BYTES, (pointer >>> 17) - UNLOGGED_HEADER_BYTES);
  }

  private CatalogRow row(byte[] bytes, int at, int length) {
    int count = columns.all().size();
    if (length < LOGGED_HEADER_BYTES || (LittleEndian.uint16(bytes, at) & 0x07FF) != count) {
      throw record.malformed("has a row that does not fit " + columns.catalog());
    }
    int bitmapBytes = (bytes[at + 2] & HAS_NULLS) == 0 ? 0 : (count + 7) / 8;
    int headerBytes = (bytes[at + 4] & 0xFF) - UNLOGGED_HEADER_BYTES;
    if (headerBytes < LOGGED_HEADER_BYTES + bitmapBytes || headerBytes > length) {
      throw record.malformed("has a row whose header has an impossible size");
    }
    long present = bitmapBytes == 0 ? (1L << count) - 1 : 0;
    for (int i = 0; i < bitmapBytes; i++) {
      present |= (bytes[at + LOGGED_HEADER_BYTES + i] & 0xFFL) << (8 * i);
    }
    byte[] data = Arrays.copyOfRange(bytes, at + headerBytes, at + length);
    return new CatalogRow(columns, present, data, data.length, null);
  }
}
