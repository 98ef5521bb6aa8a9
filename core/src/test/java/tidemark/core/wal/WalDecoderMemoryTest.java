package tidemark.core.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.core.wal.SyntheticCatalogs.tableRow;
import static tidemark.core.wal.SyntheticWal.DATABASE;
import static tidemark.core.wal.SyntheticWal.START;
import static tidemark.core.wal.SyntheticWal.TABLE;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.source.SourceEvent;
import tidemark.core.wal.SyntheticWal.Draft;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/** What the decoder cannot keep within its limits it streams, passes over or gives up on. */
class WalDecoderMemoryTest {
  private static final int LARGEST_ROW_BYTES = 100_000;

  private final SyntheticWal wal = new SyntheticWal();
  private WalDecoder decoder = decoderAfter(START);

  /** How many messages with each tag the decoder has returned. */
  private final int[] counts = new int[128];

  @Test
  void manyMediumTransactionsAreStreamedOnceTheyAreLargeTogether() {
    for (int row = 0; row < 400; row++) {
      for (int xid = 10; xid < 30; xid++) {
        write(SyntheticWal.insert(xid, 0, 8000));
      }
    }
    assertThat((20 * 400 - counts['I']) * 8000).isLessThan(32 << 20);
  }

  @Test
  void aStreamedTransactionThatCommitsBeforeDeliveryStartsIsAborted() {
    decoder = decoderAfter(Lsn.MAX);
    for (int row = 0; row < 600; row++) {
      write(SyntheticWal.insert(10, 0, 8000));
    }
    write(SyntheticWal.commit(10));
    assertThat(counts['I']).isPositive();
    assertThat(counts['C']).isZero();
    assertThat(counts['A']).isOne();
  }

  @Test
  void anOversizedRecordMattersOnlyIfItCommitsInTheDatabase() {
    write(SyntheticWal.message(10, DATABASE + 1, 10 * LARGEST_ROW_BYTES), SyntheticWal.commit(10));
    write(SyntheticWal.message(11, DATABASE, 10 * LARGEST_ROW_BYTES), SyntheticWal.abort(11));
    write(SyntheticWal.message(12, DATABASE, 10 * LARGEST_ROW_BYTES));
    Lsn beforeCommit = new Lsn(wal.unreadStart());
    assertTooLarge(() -> write(SyntheticWal.commit(12)));
    assertThat(decoder.decodedUpTo()).isEqualTo(beforeCommit);
  }

  @Test
  void theToastValuesOfAllTransactionsShareALimit() {
    for (int xid = 10; xid < 13; xid++) {
      for (int chunk = 0; chunk < 40; chunk++) {
        write(SyntheticWal.toastChunk(xid, chunk));
      }
    }
    write(SyntheticWal.commit(10));
    assertTooLarge(() -> write(SyntheticWal.commit(12)));
  }

  @Test
  void aMillionSavepointsAreFollowedAndThoseOfOtherDatabasesDoNotCount() {
    decoder =
        new WalDecoder(SyntheticCatalogs.follower(), SyntheticWal.NO_LZ4, START, START, 4 << 20);
    int[] own = IntStream.range(0, 1_000_000).map(i -> 12 + 2 * i).toArray();
    for (int subXid : own) {
      write(
          SyntheticWal.insert(subXid, 10, 0), SyntheticWal.insertInAnotherDatabase(subXid + 1, 11));
    }
    write(SyntheticWal.abort(own[999_000]));
    write(SyntheticWal.commit(11, IntStream.of(own).map(subXid -> subXid + 1).toArray()));
    write(SyntheticWal.commit(10, Arrays.copyOf(own, 999_000)));
    assertThat(counts['I']).isBetween(999_000, 1_000_000);
    assertThat(counts['C']).isOne();
  }

  @Test
  void savepointsAreLimited() {
    assertTooLarge(
        () -> {
          for (int subXid = 11; subXid <= 11 + 1_000_000; subXid++) {
            write(SyntheticWal.insert(subXid, 10, 0));
          }
        });
  }

  @Test
  void theCatalogsAreLimited() {
    assertTooLarge(
        () -> {
          for (int item = 100; item < 10_000; item++) {
            byte[] row = SyntheticCatalogs.transientRow(50_000 + item, 0);
            write(SyntheticWal.catalogInsert(10, SyntheticWal.PG_CLASS, item, row, 14));
          }
        });
  }

  @Test
  void theLayoutsOfATablesFormerFilesAreNotKept() {
    CatalogFollower catalogs = SyntheticCatalogs.follower();
    decoder = new WalDecoder(catalogs, SyntheticWal.NO_LZ4, START, START, LARGEST_ROW_BYTES);
    WeakReference<?> first =
        new WeakReference<>(catalogs.committed().in(SyntheticWal.SERVER.file(0, TABLE)).table());
    for (int i = 0; i < 200; i++) {
      byte[] before = tableRow("notes", TABLE + 2 * i);
      byte[] after = tableRow("notes", TABLE + 2 * i + 2);
      write(
          SyntheticWal.catalogUpdate(
              10 + i, SyntheticWal.PG_CLASS, i == 0 ? 1 : 99 + i, 100 + i, before, after, 14),
          SyntheticWal.commit(10 + i));
      assertThat(catalogs.committed().in(SyntheticWal.SERVER.file(0, TABLE + 2 * i + 2)).table())
          .isNotNull();
    }
    System.gc();
    assertThat(first.get()).isNull();
  }

  private static WalDecoder decoderAfter(Lsn deliverAfter) {
    return new WalDecoder(
        SyntheticCatalogs.follower(), SyntheticWal.NO_LZ4, START, deliverAfter, LARGEST_ROW_BYTES);
  }

  private void write(Draft... records) {
    for (Draft record : records) {
      wal.append(record);
    }
    long lsn = wal.unreadStart();
    byte[] bytes = wal.take();
    decoder.feed(lsn, bytes, 0, bytes.length);
    for (SourceEvent event = decoder.poll(); event != null; event = decoder.poll()) {
      counts[EventText.tag(event)]++;
    }
  }

  private static void assertTooLarge(Runnable writing) {
    assertThatThrownBy(writing::run)
        .isInstanceOfSatisfying(
            UndecodableWalException.class,
            undecodable -> assertThat(undecodable.reason()).isEqualTo(Reason.TOO_LARGE));
  }
}
