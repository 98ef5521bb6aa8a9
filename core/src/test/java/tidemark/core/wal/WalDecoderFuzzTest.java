package tidemark.core.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.wal.SyntheticCatalogs.schemaRow;
import static tidemark.core.wal.SyntheticCatalogs.tableRow;
import static tidemark.core.wal.SyntheticCatalogs.transientRow;
import static tidemark.core.wal.SyntheticWal.DATABASE;
import static tidemark.core.wal.SyntheticWal.PG_CLASS;
import static tidemark.core.wal.SyntheticWal.START;
import static tidemark.core.wal.SyntheticWal.TABLE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.core.Fuzzer;
import tidemark.core.source.SourceEvent;
import tidemark.core.wal.SyntheticWal.Draft;
import tidemark.core.wal.catalog.Catalog;
import tidemark.core.wal.tuple.UndecodableWalException;

/** Whatever the bytes, the decoder may only give up: no other exception, and no huge allocation. */
class WalDecoderFuzzTest {
  private static final int SCHEMAS = Catalog.NAMESPACE.oid();
  private static final int NEW_FILE = 40_000;
  private static final int ROUNDS = Fuzzer.ROUNDS / 5;

  private static final List<Draft> RECORDS =
      List.of(
          SyntheticWal.insert(10, 0, 7800),
          SyntheticWal.insert(20, 0, 300), // Crosses a page.
          SyntheticWal.insert(11, 10, 3),
          SyntheticWal.abort(11),
          SyntheticWal.insert(12, 10, 3),
          SyntheticWal.toastChunk(12, 0),
          SyntheticWal.update(12),
          SyntheticWal.delete(10),
          SyntheticWal.multiInsert(10),
          SyntheticWal.speculativeInsert(10),
          SyntheticWal.confirm(10),
          SyntheticWal.message(10, DATABASE, 5),
          SyntheticWal.commit(10, 12),
          SyntheticWal.runningTransactions(20),
          SyntheticWal.commit(20),
          SyntheticWal.catalogWrite(30),
          SyntheticWal.truncate(30),
          SyntheticWal.catalogUpdate(
              30, PG_CLASS, 1, 50, tableRow("notes", TABLE), tableRow("memos", TABLE), 14),
          SyntheticWal.insert(30, 0, 3),
          SyntheticWal.commitOfDdl(30),
          SyntheticWal.createFile(31, NEW_FILE),
          SyntheticWal.catalogInsert(31, PG_CLASS, 51, transientRow(NEW_FILE, SCHEMAS), 14),
          SyntheticWal.wholePage(31, NEW_FILE, schemaRow("public"), 2),
          SyntheticWal.catalogUpdate(
              31, NEW_FILE, 1, 2, schemaRow("public"), schemaRow("private"), 2),
          SyntheticWal.insert(31, 0, 3),
          SyntheticWal.relationMap(31, SCHEMAS, NEW_FILE),
          SyntheticWal.commit(31));

  /** Loading the decoder's classes allocates megabytes, which must not count against an input. */
  @BeforeAll
  static void loadClasses() {
    decodeUnwatched(walOf(RECORDS), new Fuzzer(0));
  }

  @Test
  void theUndamagedWalIsDecodedThroughItsSchemaChanges() {
    String tags =
        decode(walOf(RECORDS), new Fuzzer(0)).stream()
            .map(message -> message.substring(0, 1))
            .collect(Collectors.joining());
    assertThat(tags).isEqualTo("RIIUDIIILCICTRICRIC");
    assertThat(String.join("\n", decode(walOf(RECORDS), new Fuzzer(0))))
        .containsSubsequence("public.notes", "public.memos", "private.memos");
  }

  @Test
  void walThatIsCutAnywhereGivesAPrefixOfTheRightMessages() {
    byte[] wal = walOf(RECORDS);
    List<String> right = decode(wal, new Fuzzer(0));
    for (int length = 0; length < wal.length - 8; length += 3) {
      List<String> messages = decode(Arrays.copyOf(wal, length), new Fuzzer(length));
      assertThat(messages)
          .hasSizeLessThan(right.size())
          .isEqualTo(right.subList(0, messages.size()));
    }
  }

  @Test
  void nothingIsDecodedAfterLogicalWalWasTurnedOff() {
    for (int level = 0; level <= 2; level++) {
      byte[] wal =
          walOf(
              List.of(
                  SyntheticWal.walLevel(level),
                  SyntheticWal.insert(10, 0, 1),
                  SyntheticWal.commit(10)));
      assertThat(decode(wal, new Fuzzer(0))).hasSize(level == 2 ? 3 : 0);
    }
  }

  @Test
  void damagedPagesGiveAPrefixOfTheRightMessages() {
    byte[] wal = walOf(RECORDS);
    List<String> right = decode(wal, new Fuzzer(0));
    for (int seed = 0; seed < ROUNDS; seed++) {
      Fuzzer fuzzer = new Fuzzer(seed);
      List<String> messages = decode(fuzzer.damage(wal), fuzzer);
      assertThat(messages).as("seed %d", seed).isEqualTo(right.subList(0, messages.size()));
    }
  }

  @Test
  void damagedRecordsWithRightChecksumsGiveWellFormedMessages() {
    for (int seed = 0; seed < 2 * ROUNDS; seed++) {
      Fuzzer fuzzer = new Fuzzer(seed);
      List<Draft> records = new ArrayList<>(RECORDS);
      do {
        int index = fuzzer.below(records.size());
        records.set(index, damage(records.get(index), fuzzer));
      } while (fuzzer.below(3) == 0);
      assertThat(decode(walOf(records), fuzzer))
          .as("seed %d", seed)
          .noneMatch(event -> event.contains("savepoint=-"));
    }
  }

  private static Draft damage(Draft record, Fuzzer fuzzer) {
    Draft other = RECORDS.get(fuzzer.below(RECORDS.size()));
    return switch (fuzzer.below(8)) {
      case 0 -> other;
      case 1 -> new Draft(fuzzer.below(32), record.resourceManager(), record.info(), record.body());
      case 2 -> new Draft(record.xid(), other.resourceManager(), fuzzer.below(256), record.body());
      default ->
          new Draft(
              record.xid(), record.resourceManager(), record.info(), fuzzer.damage(record.body()));
    };
  }

  private static byte[] walOf(List<Draft> records) {
    SyntheticWal wal = new SyntheticWal();
    records.forEach(wal::append);
    return wal.take();
  }

  /**
   * Feeds pieces of random size, and returns the messages up to the first record that cannot be
   * decoded.
   */
  private static List<String> decode(byte[] wal, Fuzzer fuzzer) {
    return Fuzzer.decoded(wal, () -> decodeUnwatched(wal, fuzzer)).orElseThrow();
  }

  private static List<String> decodeUnwatched(byte[] wal, Fuzzer fuzzer) {
    WalDecoder decoder =
        new WalDecoder(SyntheticCatalogs.follower(), SyntheticWal.NO_LZ4, START, START, 1 << 20);
    List<String> messages = new ArrayList<>();
    try {
      for (int from = 0; from < wal.length; ) {
        int to = Math.min(wal.length, from + 1 + fuzzer.below(1 << fuzzer.below(14)));
        decoder.feed(START.bits() + from, wal, from, to);
        for (SourceEvent event = decoder.poll(); event != null; event = decoder.poll()) {
          messages.add(EventText.whole(event));
        }
        from = to;
      }
      return messages;
    } catch (UndecodableWalException undecodable) {
      return messages;
    }
  }
}
