package tidemark.core.wal;

/** The heap records that write rows, with the place and the meaning of their flags. */
enum RowRecord {
  INSERT(2, 0x3F, 0x05, 0x08),
  MULTI_INSERT(0, 0x2B, 0x03, 0x08),
  UPDATE(7, 0x1F, 0x63, 0x10),
  DELETE(7, 0x1F, 0x01, 0x06);

  private final int flagsOffset;

  /** The flags that are known for a table's row, and for a catalog's. */
  private final int tableFlags;

  private final int catalogFlags;

  /** One of these is set if the record has the tuple that logical decoding needs. */
  private final int tupleFlags;

  RowRecord(int flagsOffset, int tableFlags, int catalogFlags, int tupleFlags) {
    this.flagsOffset = flagsOffset;
    this.tableFlags = tableFlags;
    this.catalogFlags = catalogFlags;
    this.tupleFlags = tupleFlags;
  }

  /** Null unless this record, which is of a heap resource manager, writes rows. */
  static RowRecord of(WalRecord record) {
    if (record.resourceManager() == WalRecord.HEAP2) {
      return record.operation() == 0x50 ? MULTI_INSERT : null;
    }
    return switch (record.operation()) {
      case 0x00 -> INSERT;
      case 0x10 -> DELETE;
      case 0x20, 0x40 -> UPDATE; // The second is a HOT update.
      default -> null;
    };
  }

  int flags(WalRecord record) {
    return record.mainUint8(flagsOffset);
  }

  boolean hasTuple(int flags) {
    return (flags & tupleFlags) != 0;
  }

  /** For a row of a published table or of its TOAST table. */
  void requireDecodable(WalRecord record, int flags) {
    requireKnownForm(record, flags & ~tableFlags);
    if (!hasTuple(flags)) {
      throw record.unsupported("changes a row without logging it");
    }
  }

  int flagsOfCatalogWrite(WalRecord record) {
    int flags = flags(record);
    requireKnownForm(record, flags & ~catalogFlags);
    return flags;
  }

  /** Minor releases have added blocks of the visibility map, which hold no rows. */
  private void requireKnownForm(WalRecord record, int unknownFlags) {
    if (unknownFlags != 0) {
      throw record.unsupported("changes a row and has an unknown flag");
    } else if (record.mainForkBlockCount() > (this == UPDATE ? 2 : 1)) {
      throw record.unsupported("changes a row and more pages than expected");
    }
  }
}
