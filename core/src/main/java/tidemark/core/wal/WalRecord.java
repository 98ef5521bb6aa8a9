package tidemark.core.wal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.wal.tuple.RelationFile;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/**
 * A view of the record that was read last: its header, its first block and its main data. The other
 * blocks and all page images are passed over, until they are asked for. Every access is checked
 * against the record's bounds.
 */
final class WalRecord {
  static final int HEADER_BYTES = 24;

  // Resource managers.
  static final int XLOG = 0;
  static final int TRANSACTION = 1;
  static final int STORAGE = 2;
  static final int DATABASE = 4;
  static final int RELATION_MAP = 7;
  static final int STANDBY = 8;
  static final int HEAP2 = 9;
  static final int HEAP = 10;
  static final int SEQUENCE = 15;
  static final int LOGICAL_MESSAGE = 21;
  static final int FIRST_CUSTOM = 128;

  private static final int LAST_BLOCK_ID = 32;
  private static final int TOP_LEVEL_XID = 252;
  private static final int ORIGIN = 253;
  private static final int LONG_MAIN_DATA = 254;
  private static final int SHORT_MAIN_DATA = 255;

  private static final int FORK_MASK = 0x0F;
  private static final int HAS_IMAGE = 0x10;
  private static final int HAS_DATA = 0x20;
  private static final int SAME_RELATION = 0x80;
  private static final int IMAGE_HAS_HOLE = 0x01;
  private static final int IMAGE_COMPRESSED = 0x1C;

  private static final int RUNNING_TRANSACTIONS = 0x10;
  private static final int NEW_COMMAND_ID = 0x70;

  /** A page of a relation's main fork. */
  record Block(int number, Optional<Image> image) {}

  /** A page as it is logged: without its free space, which is the hole, and maybe compressed. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Image(byte[] bytes, int flags, int holeOffset, int holeLength) {}

  private byte[] bytes = new byte[0];
  private int base;
  private int length;

  /** Less than the length if the record was too large to keep whole. */
  private int heldLength;

  private long start;
  private long end;
  private int topLevelXid;

  /** Zero unless the first block belongs to a relation's main fork. */
  private int database;

  private int tablespace;
  private int filenode;
  private int mainForkBlockCount;

  // All offsets are relative to the record's start.
  private int headersEnd;
  private int blockOffset;
  private int blockLength;
  private int mainOffset;
  private int cursor;

  /** Points this view at a record whose checksum is right, and parses its block headers. */
  void load(byte[] bytes, int base, int length, int heldLength, long start, long end) {
    this.bytes = bytes;
    this.base = base;
    this.length = length;
    this.heldLength = heldLength;
    this.start = start;
    this.end = end;
    readHeaders(null);
  }

  /** {@code blocks} is null in the first pass, which finds where the headers end. */
  private void readHeaders(List<Block> blocks) {
    mainForkBlockCount = 0;
    topLevelXid = 0;
    database = 0;
    blockOffset = 0;
    blockLength = 0;
    cursor = HEADER_BYTES;
    long blockBytes = 0;
    long mainLength = 0;
    int lastBlock = -1;
    while (mainLength == 0 && length - cursor > blockBytes) {
      int id = bytes[take(1)] & 0xFF;
      if (id == SHORT_MAIN_DATA) {
        mainLength = bytes[take(1)] & 0xFF;
      } else if (id == LONG_MAIN_DATA) {
        mainLength = Integer.toUnsignedLong(LittleEndian.int32(bytes, take(4)));
      } else if (id == ORIGIN) {
        take(2);
      } else if (id == TOP_LEVEL_XID) {
        topLevelXid = LittleEndian.int32(bytes, take(4));
      } else if (id <= LAST_BLOCK_ID && id > lastBlock) {
        blockBytes += readBlockHeader(id, lastBlock < 0, blockBytes, blocks);
        lastBlock = id;
      } else {
        throw malformed("has an unknown block ID");
      }
    }
    if (length - cursor != blockBytes + mainLength) {
      throw malformed("has parts that do not add up to its length");
    }
    headersEnd = cursor;
    blockOffset += cursor;
    mainOffset = length - (int) mainLength;
  }

  /** Returns the size of the block's image and data, which follow all headers. */
  private int readBlockHeader(int id, boolean first, long earlierBytes, List<Block> blocks) {
    int flags = bytes[take(1)] & 0xFF;
    int dataLength = LittleEndian.uint16(bytes, take(2));
    boolean sameRelation = (flags & SAME_RELATION) != 0;
    if (((flags & HAS_DATA) != 0) != (dataLength > 0) || (first && sameRelation)) {
      throw malformed("has a block header that contradicts itself");
    }
    int imageLength = 0;
    int image = -1;
    if ((flags & HAS_IMAGE) != 0) {
      image = take(5);
      imageLength = LittleEndian.uint16(bytes, image);
      if ((bytes[image + 4] & IMAGE_HAS_HOLE) != 0 && (bytes[image + 4] & IMAGE_COMPRESSED) != 0) {
        take(2); // The hole's length.
      }
    }
    int locator = take(sameRelation ? 4 : 16);
    if (id == 0 && (flags & FORK_MASK) == 0) {
      tablespace = LittleEndian.int32(bytes, locator);
      database = LittleEndian.int32(bytes, locator + 4);
      filenode = LittleEndian.int32(bytes, locator + 8);
      blockOffset = imageLength;
      blockLength = dataLength;
    }
    if ((flags & FORK_MASK) == 0) {
      mainForkBlockCount++;
      if (blocks != null) {
        blocks.add(
            new Block(
                LittleEndian.int32(bytes, locator + (sameRelation ? 0 : 12)),
                image < 0 ? Optional.empty() : Optional.of(image(image, earlierBytes))));
      }
    }
    return imageLength + dataLength;
  }

  private Image image(int header, long earlierBytes) {
    int size = LittleEndian.uint16(bytes, header);
    int flags = bytes[header + 4] & 0xFF;
    int holeLength =
        (flags & IMAGE_COMPRESSED) == 0
            ? PageImages.PAGE_BYTES - size
            : (flags & IMAGE_HAS_HOLE) == 0 ? 0 : LittleEndian.uint16(bytes, header + 5);
    int from = index(headersEnd + earlierBytes, size, length);
    return new Image(
        Arrays.copyOfRange(bytes, from, from + size),
        flags,
        LittleEndian.uint16(bytes, header + 2),
        holeLength);
  }

  int mainForkBlockCount() {
    return mainForkBlockCount;
  }

  List<Block> mainForkBlocks() {
    List<Block> blocks = new ArrayList<>();
    readHeaders(blocks);
    return blocks;
  }

  /** It has the checksum of the whole record. */
  byte[] header() {
    return Arrays.copyOfRange(bytes, base, base + HEADER_BYTES);
  }

  byte[] copy() {
    int from = index(0, length, length);
    return Arrays.copyOfRange(bytes, from, from + length);
  }

  /** PostgreSQL logs such a record for each transactional write to a catalog of that database. */
  boolean isCommandIdIn(int databaseOid) {
    return resourceManager() == HEAP2
        && operation() == NEW_COMMAND_ID
        && mainInt32(20) == databaseOid;
  }

  boolean listsRunningTransactions() {
    return resourceManager() == STANDBY && info() == RUNNING_TRANSACTIONS;
  }

  /** In such a list. */
  int oldestRunningXid() {
    return mainInt32(16);
  }

  private int take(int count) {
    int index = index(cursor, count, length);
    cursor += count;
    return index;
  }

  /** The LSN of the record's first byte. */
  long start() {
    return start;
  }

  /** The LSN after the record and its padding, by which PostgreSQL names a commit. */
  long end() {
    return end;
  }

  /** The transaction or subtransaction that wrote the record, or zero. */
  int xid() {
    return LittleEndian.int32(bytes, base + 4);
  }

  /** Set in the first record of a subtransaction, whatever its kind; otherwise zero. */
  int topLevelXid() {
    return topLevelXid;
  }

  /** The four bits whose meaning the resource manager defines. */
  int info() {
    return bytes[base + 16] & 0xF0;
  }

  /** For heap and transaction records, which use the highest bit of the info as a flag. */
  int operation() {
    return info() & 0x70;
  }

  int resourceManager() {
    return bytes[base + 17] & 0xFF;
  }

  /** The database of the first block. */
  int database() {
    return database;
  }

  /** The relation of the first block. */
  RelationFile file() {
    return new RelationFile(tablespace, filenode);
  }

  /** The array that {@link #blockIndex} and {@link #mainIndex} refer to. */
  byte[] bytes() {
    return bytes;
  }

  int blockLength() {
    return blockLength;
  }

  /** Where in {@link #bytes} this range of the first block's data begins. */
  int blockIndex(int offset, int count) {
    return index((long) blockOffset + offset, count, blockOffset + blockLength);
  }

  int mainLength() {
    return length - mainOffset;
  }

  /** Where in {@link #bytes} this range of the main data begins. */
  int mainIndex(int offset, long count) {
    return index((long) mainOffset + offset, count, length);
  }

  int mainUint8(int offset) {
    return bytes[mainIndex(offset, 1)] & 0xFF;
  }

  int mainUint16(int offset) {
    return LittleEndian.uint16(bytes, mainIndex(offset, 2));
  }

  int mainInt32(int offset) {
    return LittleEndian.int32(bytes, mainIndex(offset, 4));
  }

  long mainInt64(int offset) {
    return LittleEndian.int64(bytes, mainIndex(offset, 8));
  }

  private int index(long offset, long count, int limit) {
    if (count < 0 || count > limit - offset) {
      throw malformed("is shorter than its contents require");
    } else if (count > heldLength - offset) {
      throw undecodable(
          Reason.TOO_LARGE, "takes " + length + " bytes, more than the decoder may hold");
    }
    return base + (int) offset;
  }

  UndecodableWalException malformed(String predicate) {
    return undecodable(Reason.MALFORMED_WAL, predicate);
  }

  UndecodableWalException unsupported(String predicate) {
    return undecodable(Reason.UNSUPPORTED_RECORD, predicate);
  }

  UndecodableWalException undecodable(Reason reason, String predicate) {
    return new UndecodableWalException(
        reason, "The WAL record at " + new Lsn(start) + " " + predicate + ".");
  }
}
