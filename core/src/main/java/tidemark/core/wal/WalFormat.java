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
    int pageMagic,
    int overwriteFlag,
    int pageFlags,
    int statisticsItemBytes,
    int lastResourceManager) {

  static WalFormat of(int majorVersion) {
    return switch (majorVersion) {
      case 15 -> new WalFormat(0xD110, 0x08, 0x0F, 12, 21);
      case 16 -> new WalFormat(0xD113, 0x08, 0x0F, 12, 21);
      case 17 -> new WalFormat(0xD116, 0x08, 0x0F, 12, 21);
      case 18 -> new WalFormat(0xD118, 0x08, 0x0F, 16, 21);
      case 19 -> new WalFormat(0xD122, 0x04, 0x07, 16, 22); // The betas had other numbers.
      default ->
          throw new UndecodableWalException(
              Reason.UNSUPPORTED_SERVER,
              "The WAL format of PostgreSQL " + majorVersion + " is not known.");
    };
  }
}
