package tidemark.node.embedded.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.DuplicatedByteBuf;
import io.netty.buffer.Unpooled;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.CheckpointSource;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.util.DiskChecker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchedLedgerStorageTest {
  private static final long LEDGER = 7;

  /** A checkpoint that succeeds releases the journal, which has the entry's only durable copy. */
  @Test
  void noCheckpointSucceedsAfterOneHasFailed(@TempDir Path folder) throws Exception {
    PatchedLedgerStorage storage = open(folder);
    storage.addEntry(entry(0));
    Files.move(folder.resolve("current"), folder.resolve("away"));
    assertThatIOException().isThrownBy(storage::flush);
    Files.move(folder.resolve("away"), folder.resolve("current"));

    assertThatIOException().isThrownBy(storage::flush);

    storage.close();
    open(folder).close();
  }

  @Test
  void aLedgerIsRemovedOnlyIfItsDeletionIsConfirmed(@TempDir Path folder) throws Exception {
    PatchedLedgerStorage storage = open(folder);
    storage.addEntry(entry(0));
    storage.setMasterKey(LEDGER + 1, new byte[0]);

    assertThatIOException().isThrownBy(() -> storage.deleteLedger(LEDGER));
    storage.deleteLedger(LEDGER + 1);

    assertThat(storage.ledgerExists(LEDGER)).isTrue();
    assertThat(storage.ledgerExists(LEDGER + 1)).isFalse();
    storage.close();
  }

  /** No checkpoint follows, as after a kill. An old ZooKeeper may then list the ledger again. */
  @Test
  void theEntriesOfARemovedEntryLogAreDeniedAtOnce(@TempDir Path folder) throws Exception {
    PatchedLedgerStorage storage = open(folder);
    long deleted = LEDGER + 1;
    storage.setMasterKey(deleted, new byte[0]);
    storage.addEntry(entry(0).setLong(0, deleted));
    storage.flush();
    storage.close();
    PatchedLedgerStorage reopened = open(folder);

    reopened.deleteLedger(deleted);
    assertThat(entryLog(reopened).removeEntryLog(0)).isTrue();

    assertThatIOException()
        .isThrownBy(() -> reopened.getEntry(deleted, 0))
        .isInstanceOfAny(Bookie.NoEntryException.class, Bookie.NoLedgerException.class);
    reopened.close();
  }

  @Test
  void aClosedStorageCannotReleaseTheJournalOfTheNext(@TempDir Path folder) throws Exception {
    PatchedLedgerStorage storage = open(folder);
    storage.close();

    assertThatIOException().isThrownBy(() -> storage.checkpoint(CheckpointSource.Checkpoint.MAX));
  }

  @Test
  void aStartThatFailsBetweenTheIndexesCanBeRepeated(@TempDir Path folder) throws Exception {
    Path obstacle = Files.createDirectories(folder.resolve("current")).resolve("locations");
    Files.createFile(obstacle);
    assertThatIOException().isThrownBy(() -> open(folder));
    Files.delete(obstacle);

    open(folder).close();
  }

  @Test
  void anEntryOutlivesACheckpointThatOvertakesItsThread(@TempDir Path folder) throws Exception {
    PatchedLedgerStorage storage = open(folder);
    storage.addEntry(entry(0));
    FutureTask<Void> checkpoint =
        new FutureTask<>(
            () -> {
              storage.flush();
              return null;
            });

    storage.addEntry(stallingIn(entry(1), new Thread(checkpoint)));
    checkpoint.get();
    storage.flush();
    storage.addEntry(entry(2));
    storage.addEntry(entry(3));
    storage.flush();

    for (int id = 0; id <= 3; id++) {
      assertThat(ByteBufUtil.getBytes(storage.getEntry(LEDGER, id)))
          .isEqualTo(ByteBufUtil.getBytes(entry(id)));
    }
    storage.close();
  }

  /** Compaction writes to the entry log directly, and not through a checkpoint. */
  @Test
  void theEntryLogTakesNothingAfterAFailedWrite(@TempDir Path folder) throws Exception {
    PatchedLedgerStorage storage = open(folder);
    EntryLogger entryLog = entryLog(storage);
    Files.move(folder.resolve("current"), folder.resolve("away"));
    assertThatIOException().isThrownBy(() -> entryLog.addEntry(LEDGER, entry(0)));
    Files.move(folder.resolve("away"), folder.resolve("current"));

    assertThatIOException().isThrownBy(() -> entryLog.addEntry(LEDGER, entry(1)));
    assertThatIOException().isThrownBy(storage::check);
    storage.close();
  }

  @Test
  void aReplayDropsAnEntryWhoseEndWasNeverWritten(@TempDir Path folder) throws Exception {
    PatchedLedgerStorage storage = openForReplay(folder);
    ByteBuf torn = checksummedEntry(1);
    torn.setZero(torn.writerIndex() - 4, 4);

    storage.addEntry(checksummedEntry(0));
    storage.addEntry(torn);
    storage.start();

    assertThat(storage.entryExists(LEDGER, 0)).isTrue();
    assertThat(storage.entryExists(LEDGER, 1)).isFalse();
    storage.close();
  }

  @Test
  void aLedgerInLimboFailsAReadOfAMissingEntryInAWayThatClientsKnow(@TempDir Path folder)
      throws Exception {
    PatchedLedgerStorage storage = open(folder);
    storage.addEntry(entry(0));
    storage.setLimboState(LEDGER);

    assertThatIOException()
        .isThrownBy(() -> storage.getEntry(LEDGER, 1))
        .isNotInstanceOf(Bookie.NoEntryException.class);
    storage.close();
  }

  @Test
  void aLedgerInLimboTakesEntriesUnlessItIsFenced(@TempDir Path folder) throws Exception {
    PatchedLedgerStorage storage = open(folder);
    storage.setLimboState(LEDGER);
    assertThat(storage.isFenced(LEDGER)).isFalse();

    storage.setFenced(LEDGER);
    assertThat(storage.isFenced(LEDGER)).isTrue();
    storage.close();
  }

  @Test
  void aReadThatIsStillRunningOutlivesTheShutdownOfAFailingBookie(@TempDir Path folder)
      throws Exception {
    PatchedLedgerStorage storage = open(folder);
    storage.addEntry(entry(0));
    storage.flush();

    storage.shutdown();

    assertThat(ByteBufUtil.getBytes(storage.getEntry(LEDGER, 0)))
        .isEqualTo(ByteBufUtil.getBytes(entry(0)));
    storage.close();
  }

  private static EntryLogger entryLog(PatchedLedgerStorage storage) throws Exception {
    Method getter = SingleDirectoryDbLedgerStorage.class.getDeclaredMethod("getEntryLogger");
    getter.setAccessible(true);
    return (EntryLogger) getter.invoke(storage.getLedgerStorageList().get(0));
  }

  private static ByteBuf checksummedEntry(long id) {
    ByteBuf header = Unpooled.buffer().writeLong(LEDGER).writeLong(id).writeLong(-1).writeLong(8);
    byte[] payload = {1, 2, 3, 4, 5, 6, 7, 8};
    CRC32C checksum = new CRC32C();
    checksum.update(header.nioBuffer());
    checksum.update(payload);
    return header.writeInt((int) checksum.getValue()).writeBytes(payload);
  }

  /** While it is being copied into the cache, the other thread runs as far as it can. */
  @SuppressWarnings("deprecation") // The one wrapper that can be extended.
  private static ByteBuf stallingIn(ByteBuf entry, Thread other) {
    return new DuplicatedByteBuf(entry) {
      @Override
      public int capacity() {
        boolean copying =
            StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("setBytes")));
        if (copying && other.getState() == Thread.State.NEW) {
          other.start();
          while (other.isAlive() && other.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
        }
        return super.capacity();
      }
    };
  }

  private static ByteBuf entry(long id) {
    return Unpooled.buffer().writeLong(LEDGER).writeLong(id).writeLong(id - 1).writeZero(40);
  }

  private static PatchedLedgerStorage open(Path folder) throws IOException {
    PatchedLedgerStorage storage = openForReplay(folder);
    storage.start();
    return storage;
  }

  private static PatchedLedgerStorage openForReplay(Path folder) throws IOException {
    Files.createDirectories(folder.resolve("current"));
    ServerConfiguration settings = new ServerConfiguration().setBookieId("test");
    settings.setLedgerDirNames(new String[] {folder.toString()});
    settings.setProperty(DbLedgerStorage.WRITE_CACHE_MAX_SIZE_MB, 2);
    settings.setProperty(DbLedgerStorage.READ_AHEAD_CACHE_MAX_SIZE_MB, 2);
    settings.setProperty("dbStorage_readAheadCacheBatchSize", 0);
    LedgerDirsManager folders =
        new LedgerDirsManager(
            settings, new File[] {folder.toFile()}, new DiskChecker(0.999f, 0.999f));
    PatchedLedgerStorage storage = new PatchedLedgerStorage();
    storage.open(settings, null, ledger -> ledger != LEDGER, folders, ByteBufAllocator.DEFAULT);
    storage.setCheckpointSource(CheckpointSource.DEFAULT);
    storage.setMasterKey(LEDGER, new byte[0]);
    return storage;
  }
}
