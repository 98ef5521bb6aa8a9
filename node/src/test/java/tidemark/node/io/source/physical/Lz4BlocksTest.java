package tidemark.node.io.source.physical;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidemark.core.log.ByteWriter;
import tidemark.core.wal.tuple.ColumnLayout;
import tidemark.core.wal.tuple.RowPrinter;
import tidemark.core.wal.tuple.StoredType;
import tidemark.core.wal.tuple.TableLayout;
import tidemark.core.wal.tuple.UndecodableWalException;

/** The servers of the test suite are built without LZ4, so this row comes from another one. */
class Lz4BlocksTest {
  private static final String TEXT = "tidemark ".repeat(200) + "0123456789".repeat(30) + "the end";

  /** A tuple's header, and the text as PostgreSQL 15 compresses it. */
  private static final byte[] ROW =
      HexFormat.of()
          .parseHex(
              "010000001800"
                  + "ca0000003b0800409f746964656d61726b200900fffffffffffff2af"
                  + "303132333435363738390a00ff107074686520656e64");

  private static final StoredType TYPE =
      StoredType.base(new StoredType.Storage(25, "text", StoredType.VARLENA, 4), "textout", 15);

  private static final TableLayout TABLE =
      new TableLayout(
          1,
          "public",
          "notes",
          'f',
          List.of(new ColumnLayout("body", 25, -1, TYPE, true, true, Optional.empty())),
          Optional.empty());

  private final RowPrinter printer = new RowPrinter(new Lz4Blocks(), 1 << 20);

  @Test
  void aCompressedValueIsPrinted() {
    assertThat(outcome(ROW, (byte) 0)).endsWith(TEXT).hasSize(7 + TEXT.length());
  }

  @Test
  void aDamagedOneIsPrintedOrRefusedWhateverSurroundsIt() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      byte[] row = ROW.clone();
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        row[random.nextInt(row.length)] = (byte) random.nextInt(256);
      }
      assertThat(outcome(row, (byte) 'x')).isEqualTo(outcome(row, (byte) -1));
    }
  }

  private String outcome(byte[] row, byte neighbors) {
    byte[] wal = new byte[row.length + 64];
    Arrays.fill(wal, neighbors);
    System.arraycopy(row, 0, wal, 32, row.length);
    ByteWriter out = new ByteWriter(64);
    try {
      printer.old(TABLE, wal, 32, row.length).writeTo(out);
      return new String(out.toArray(), UTF_8);
    } catch (UndecodableWalException doubt) {
      return doubt.detail();
    }
  }
}
