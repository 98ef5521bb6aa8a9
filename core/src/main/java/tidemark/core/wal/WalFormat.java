package tidemark.core.wal;

import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/**
 * What differs between the releases on the allow-list. The WAL's format is private to PostgreSQL,
 * so a release is added here only after its output has been compared with {@code pgoutput}'s.
 *
 * @param overwriteFlag in a page's header: the record that should continue here was lost in a crash
 * @param pageFlags all flags that a page's header may have
 * @param statisticsItemBytes the size of one dropped statistics entry in a commit or abort record
 * @param lastResourceManager the highest ID of a built-in resource manager
 */
record WalFormat(
    int majorVersion,
    int pageMagic,
    int overwriteFlag,
    int pageFlags,
    int statisticsItemBytes,
    int lastResourceManager) {

  // Operations of the resource manager XLOG.
  private static final int PARAMETER_CHANGE = 0x60;
  private static final int LOGICAL_WAL_SWITCH = 0xF0;

  private static final int WAL_LEVEL_OFFSET = 20;
  private static final int REPLICA_LEVEL = 1;
  private static final int LOGICAL_LEVEL = 2;

  /** The one heap operation that has no meaning, from 19 on. */
  private static final int UNUSED_HEAP2_OPERATION = 0x40;

  static WalFormat of(int majorVersion) {
    return switch (majorVersion) {
      case 15 -> new WalFormat(15, 0xD110, 0x08, 0x0F, 12, 21);
      case 16 -> new WalFormat(16, 0xD113, 0x08, 0x0F, 12, 21);
      case 17 -> new WalFormat(17, 0xD116, 0x08, 0x0F, 12, 21);
      case 18 -> new WalFormat(18, 0xD118, 0x08, 0x0F, 16, 21);
      case 19 -> new WalFormat(19, 0xD122, 0x04, 0x07, 16, 22); // The betas had other numbers.
      default ->
          throw new UndecodableWalException(
              Reason.UNSUPPORTED_SERVER,
              "The WAL format of PostgreSQL " + majorVersion + " is not known.");
    };
  }

  /**
   * Throws at a kind of record that this release does not have, and at one after which the WAL may
   * lack what logical decoding needs. Without that, a {@code TRUNCATE} leaves no record of its own.
   */
  void requireKnown(WalRecord record) {
    int manager = record.resourceManager();
    if (manager > lastResourceManager && manager < WalRecord.FIRST_CUSTOM) {
      throw record.unsupported("belongs to the unknown resource manager " + manager);
    } else if (manager == WalRecord.HEAP2
        && record.operation() == UNUSED_HEAP2_OPERATION
        && majorVersion >= 19) {
      throw record.unsupported("is an unknown kind of heap record");
    } else if (manager == WalRecord.XLOG && endsLogicalWal(record)) {
      throw record.unsupported("turns off the logging that logical decoding needs");
    }
  }

  /** From 19 on, {@code wal_level = replica} has logical WAL for as long as there is a slot. */
  private boolean endsLogicalWal(WalRecord record) {
    return switch (record.info()) {
      case PARAMETER_CHANGE ->
          record.mainInt32(WAL_LEVEL_OFFSET) < (majorVersion >= 19 ? REPLICA_LEVEL : LOGICAL_LEVEL);
      case LOGICAL_WAL_SWITCH -> majorVersion < 19 || record.mainUint8(0) == 0;
      default -> false;
    };
  }
}
