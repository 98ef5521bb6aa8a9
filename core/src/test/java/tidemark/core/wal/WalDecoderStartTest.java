package tidemark.core.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.core.wal.SyntheticWal.START;
import static tidemark.core.wal.SyntheticWal.catalogRewrite;
import static tidemark.core.wal.SyntheticWal.commit;
import static tidemark.core.wal.SyntheticWal.commitOfCatalogWrite;
import static tidemark.core.wal.SyntheticWal.commitOfDdl;
import static tidemark.core.wal.SyntheticWal.insert;
import static tidemark.core.wal.SyntheticWal.runningTransactions;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.source.SourceEvent;
import tidemark.core.wal.SyntheticWal.Draft;
import tidemark.core.wal.tuple.Lz4Decompressor;
import tidemark.core.wal.tuple.SourceLayouts;
import tidemark.core.wal.tuple.SourceLayouts.Snapshot;

/** A schema change must not go unnoticed because of where the decoder starts to read. */
class WalDecoderStartTest {
  private static final Snapshot ALL_BUT_10 = new Snapshot(20, Set.of(10));
  private static final Snapshot ALL_BUT_11 = new Snapshot(20, Set.of(11));
  private static final Lz4Decompressor NO_LZ4 = (block, at, length, target) -> -1;

  private WalDecoder decoder;

  @Test
  void aCommitThatIsInvisibleAndLiesBeforeTheStartIsADoubt() {
    List<Draft> before = List.of(runningTransactions(10));
    for (Snapshot snapshot : List.of(ALL_BUT_10, new Snapshot(10, Set.of()))) {
      assertThatThrownBy(() -> decode(snapshot, before, insert(20, 0, 1), commit(20)))
          .hasMessageContaining("Transaction 10 may have changed the schema");
    }
  }

  @Test
  void aTransactionThatWritesAfterTheStartIsKnownToBeOpen() {
    List<Draft> before = List.of(runningTransactions(10), insert(10, 0, 1));
    assertThat(decode(ALL_BUT_10, before, insert(20, 0, 1), commit(20))).isEqualTo("RIC");
  }

  @Test
  void theSlotMustNotHaveMovedPastTheLayouts() {
    assertThatThrownBy(() -> decode(ALL_BUT_10, List.of(), new Lsn(START.bits() + 8)))
        .hasMessageContaining("The slot has moved");
  }

  @Test
  void aCatalogWriteFromBeforeTheStartIsKnownByItsInvalidations() {
    List<Draft> before =
        List.of(runningTransactions(10), insert(11, 0, 1), commitOfCatalogWrite(10));
    assertThatThrownBy(() -> decode(ALL_BUT_11, before, commit(11)))
        .hasMessageContaining("open across a schema change");

    // This one began after the start, and so is known to have written no watched catalog.
    List<Draft> later = List.of(runningTransactions(9), insert(11, 0, 1), commitOfCatalogWrite(10));
    assertThat(decode(ALL_BUT_11, later, commit(11))).isEqualTo("RIC");
  }

  @Test
  void theLayoutsAreNotKnownToHoldBeforeTheRewriteOfACatalog() {
    List<Draft> before = List.of(insert(11, 0, 1), catalogRewrite(10));
    assertThatThrownBy(() -> decode(ALL_BUT_11, before, commit(11)))
        .hasMessageContaining("open across a schema change");
    assertThat(decoder.lastLayoutChange()).isEqualTo(decoder.decodedUpTo());
  }

  @Test
  void layoutsThatAreKnownByTheirDigestAllowNoLaterChange() {
    for (Draft change : List.of(commitOfDdl(10), catalogRewrite(10))) {
      SyntheticWal wal = new SyntheticWal();
      wal.append(change);
      Lsn changed = wal.end();
      List.of(insert(11, 0, 1), commit(11)).forEach(wal::append);
      SourceLayouts layouts = SyntheticWal.layouts(new Snapshot(20, Set.of()), wal.end());
      byte[] bytes = wal.take();

      decoder = new WalDecoder(layouts, NO_LZ4, START, changed, 1 << 20);
      decoder.requireUnchangedAfter(changed);
      assertThat(decoder.layoutsHoldSince()).isEqualTo(Lsn.MAX);
      assertThat(tags(bytes)).isEqualTo("RIC");
      assertThat(decoder.layoutsHoldSince()).isEqualTo(wal.end());

      decoder = new WalDecoder(layouts, NO_LZ4, START, changed, 1 << 20);
      decoder.requireUnchangedAfter(START);
      assertThatThrownBy(() -> tags(bytes)).hasMessageContaining("after its digest was taken");
    }
  }

  @Test
  void theLayoutsDoNotHoldBeforeAMoveOfTheDatabase() {
    SyntheticWal wal = new SyntheticWal();
    wal.append(SyntheticWal.databaseMove(9, SyntheticWal.DATABASE));
    Lsn moved = wal.end();
    wal.append(SyntheticWal.databaseMove(10, SyntheticWal.DATABASE + 1));
    SourceLayouts layouts = SyntheticWal.layouts(new Snapshot(20, Set.of()), wal.end());
    byte[] bytes = wal.take();

    decoder = WalDecoder.forScan(layouts, NO_LZ4, START, 1 << 20);
    assertThat(tags(bytes)).isEmpty();
    assertThat(decoder.lastLayoutChange()).isEqualTo(moved);

    decoder = new WalDecoder(layouts, NO_LZ4, START, START, 1 << 20);
    assertThatThrownBy(() -> tags(bytes)).hasMessageContaining("moved to another tablespace");
  }

  @Test
  void aScanPrintsNothingOfALargeTransactionAndFindsTheLastChange() {
    SyntheticWal wal = new SyntheticWal();
    wal.append(commitOfDdl(9));
    Lsn changed = wal.end();
    IntStream.range(0, 5000).forEach(row -> wal.append(insert(10, 0, 1000)));
    decoder =
        WalDecoder.forScan(SyntheticWal.layouts(ALL_BUT_10, wal.end()), NO_LZ4, START, 1 << 20);
    assertThat(tags(wal.take())).isEmpty();
    assertThat(decoder.lastLayoutChange()).isEqualTo(changed);
  }

  private String decode(Snapshot snapshot, List<Draft> before, Draft... after) {
    return decode(snapshot, before, START, after);
  }

  /** Returns the messages' tags. The layouts were read between {@code before} and {@code after}. */
  private String decode(Snapshot snapshot, List<Draft> before, Lsn readFrom, Draft... after) {
    SyntheticWal wal = new SyntheticWal();
    before.forEach(wal::append);
    Lsn readAt = wal.end();
    List.of(after).forEach(wal::append);
    SourceLayouts layouts = SyntheticWal.layouts(snapshot, readAt);
    decoder = new WalDecoder(layouts, NO_LZ4, readFrom, readAt, 1 << 20);
    return tags(wal.take());
  }

  private String tags(byte[] bytes) {
    decoder.feed(START.bits(), bytes, 0, bytes.length);
    StringBuilder tags = new StringBuilder();
    for (SourceEvent event = decoder.poll(); event != null; event = decoder.poll()) {
      tags.append(EventText.tag(event));
    }
    return tags.toString();
  }
}
