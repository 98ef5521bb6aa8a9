package tidemark.core.wal.tuple;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.core.log.ByteWriter;
import tidemark.core.wal.tuple.StoredType.Storage;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/**
 * Damaged rows are printed or refused, within bounds of memory and without reading other bytes.
 * That the text of sound rows is right is shown against real servers, in {@code PrintedValuesTest}.
 */
class RowPrinterTest {
  /** For each sample. {@code -Dtuple.mutations=1000000} makes a long run. */
  private static final int MUTATIONS = Integer.getInteger("tuple.mutations", 2000);

  private static final int LIMIT = 20_000;
  private static final int[] EXTREME_WORDS = {
    0, 1, -1, 0x0FFF_FFFF, 0x3FFF_FFFF, -1 >>> 1, 1 << 31
  };
  private static final StoredType TEXT = base("textout", -1, 4);
  private static final StoredType NUMERIC = base("numeric_out", -1, 4);

  private final RowPrinter printer = new RowPrinter((block, offset, length, target) -> -1, LIMIT);

  /** A value as PostgreSQL 15 stores it, with its varlena header, and its text. */
  record Sample(String name, StoredType type, byte[] stored, String text) {
    @Override
    public String toString() {
      return name;
    }
  }

  static List<Sample> samples() throws IOException {
    List<Sample> samples = new ArrayList<>();
    try (BufferedReader lines =
        new BufferedReader(
            new InputStreamReader(
                RowPrinterTest.class.getResourceAsStream("stored-values.txt"), ISO_8859_1))) {
      for (String line : lines.lines().filter(each -> !each.startsWith("#")).toList()) {
        String[] fields = line.split("\\|", 5);
        Storage storage =
            new Storage(Integer.parseInt(fields[1]), fields[0], Integer.parseInt(fields[2]), 8);
        samples.add(
            new Sample(fields[0], type(storage), HexFormat.of().parseHex(fields[3]), fields[4]));
      }
    }
    return samples;
  }

  private static StoredType type(Storage storage) {
    return switch (storage.name()) {
      case "array_out" -> StoredType.array(storage, 25, TEXT, ',');
      case "range_out" -> StoredType.range(storage, NUMERIC);
      case "multirange_out" -> StoredType.multirange(storage, NUMERIC);
      case "record_out" -> StoredType.composite(storage, columns(TEXT, NUMERIC, TEXT));
      default -> StoredType.base(storage, storage.name(), 15);
    };
  }

  @ParameterizedTest
  @MethodSource("samples")
  void aDamagedRowIsPrintedOrRefusedWhateverSurroundsIt(Sample sample) {
    TableLayout table = table(sample.type());
    byte[] sound = row(1, sample.stored());
    assertThat(outcome(table, sound, (byte) 0)).isEqualTo(tupleData(sample.text()));

    SplittableRandom random = new SplittableRandom(sample.name().hashCode());
    for (int i = 0; i < MUTATIONS; i++) {
      byte[] damaged = damage(sound, random);
      String outcome = outcome(table, damaged, (byte) 0);
      if (!outcome.equals(outcome(table, damaged, (byte) 0x35)) || outcome.length() > LIMIT + 2) {
        throw new AssertionError("read or wrote too much for " + HexFormat.of().formatHex(damaged));
      }
    }
  }

  @Test
  void damagedToastChunksAndPointersArePrintedOrRefused() {
    SplittableRandom random = new SplittableRandom(1);
    // With pglz: a size of 20, the literal 'a', and 19 more bytes from a distance of 1.
    byte[] compressed = {20, 0, 0, 0, 2, 'a', 0x0F, 1, 1};
    byte[][] sound = {
      chunk(0, Arrays.copyOf(compressed, 5)),
      chunk(1, Arrays.copyOfRange(compressed, 5, 9)),
      pointer(20, 9)
    };
    assertThat(toastOutcome(sound)).isEqualTo(tupleData("a".repeat(20)));
    for (int i = 0; i < 10 * MUTATIONS; i++) {
      byte[][] damaged = sound.clone();
      damaged[i % 3] = damage(sound[i % 3], random);
      assertThat(toastOutcome(damaged)).hasSizeLessThan(LIMIT);
    }
  }

  @Test
  void aToastValueMustBeWholeAndInOrder() {
    byte[] first = chunk(0, new byte[] {'a'});
    byte[] second = chunk(1, new byte[] {'b'});

    assertThat(toastOutcome(first, second, pointer(2, 2))).isEqualTo(tupleData("ab"));
    assertThat(toastOutcome(first, pointer(2, 2))).startsWith("MALFORMED_ROW");
    assertThat(toastOutcome(second, first, pointer(2, 2))).startsWith("MALFORMED_ROW");
    assertThat(toastOutcome(first, first, pointer(2, 2))).startsWith("MALFORMED_ROW");
  }

  @Test
  void aPointerWithoutChunksMeansUnchangedOnlyInTheNewRowOfAnUpdate() {
    byte[] row = pointer(2, 2);
    ByteWriter out = new ByteWriter(8);

    printer.updated(table(TEXT), row, 0, row.length, ToastValues.NONE).writeTo(out);

    assertThat(out.toArray()).containsExactly(0, 1, 'u');
    assertThat(toastOutcome(row)).startsWith("MALFORMED_ROW");
    assertThat(outcome(table(TEXT), row, (byte) 0)).startsWith("MALFORMED_ROW");
  }

  @Test
  void aRowMustFillItsLayoutExactly() {
    TableLayout table = table(base("int4out", 4, 4));

    assertThat(outcome(table, row(1, new byte[4]), (byte) 0)).isEqualTo(tupleData("0"));
    for (byte[] row : List.of(row(1, new byte[3]), row(1, new byte[8]), row(2, new byte[4]))) {
      assertThat(outcome(table, row, (byte) 0)).startsWith("MALFORMED_ROW");
    }
  }

  @Test
  void sizesAreBoundedBeforeAnythingIsAllocated() {
    byte[] claimsAGigabyte = {10 << 2 | 2, 0, 0, 0, -1, -1, -1, 0x3F, 0, 'a'};
    byte[] compressed = Arrays.copyOf(new byte[] {2, 4, 0, 0, 0, (byte) 0x80}, 256); // 32 kB.
    byte[] tenToThe131068 = {7 << 1 | 1, 0, 0, -1, 0x7F, 1, 0};

    assertThat(Map.of(claimsAGigabyte, "MALFORMED_ROW", compressed, "TOO_LARGE"))
        .allSatisfy(
            (value, reason) ->
                assertThat(outcome(table(TEXT), row(1, value), (byte) 0)).startsWith(reason));
    assertThat(outcome(table(NUMERIC), row(1, tenToThe131068), (byte) 0)).startsWith("TOO_LARGE");

    ToastValues toast = new ToastValues(1000);
    byte[] chunk = chunk(0, new byte[1001]);
    assertThatThrownBy(() -> toast.addChunk(chunk, 0, chunk.length))
        .hasFieldOrPropertyWithValue("reason", Reason.TOO_LARGE);
    assertThat(toast.heldBytes()).isZero();
  }

  @Test
  void deeplyNestedJsonbDoesNotOverflowTheStack() {
    int depth = 50_000;
    ByteBuffer value = ByteBuffer.allocate(8 + 8 * depth).order(LITTLE_ENDIAN);
    value.putInt(value.capacity() << 2);
    while (value.remaining() > 4) {
      value.putInt(0x4000_0001).putInt(0x5000_0000 | value.remaining() - 4);
    }
    value.putInt(0x4000_0000);

    assertThat(outcome(table(base("jsonb_out", -1, 4)), row(1, value.array()), (byte) 0))
        .contains("TOO_LARGE", "nested");
  }

  /**
   * The printed row or the reason why it is undecodable, for a row that lies between other bytes.
   */
  private String outcome(TableLayout table, byte[] row, byte neighbors) {
    byte[] wal = new byte[row.length + 64];
    Arrays.fill(wal, neighbors);
    System.arraycopy(row, 0, wal, 19, row.length);
    ByteWriter out = new ByteWriter(64);
    try {
      printer.old(table, wal, 19, row.length).writeTo(out);
      return new String(out.toArray(), ISO_8859_1);
    } catch (UndecodableWalException undecodable) {

      return undecodable.reason() + " " + undecodable.detail();
    }
  }

  /** For chunks that are followed by the insert of a row with one text. */
  private String toastOutcome(byte[]... rows) {
    ByteWriter out = new ByteWriter(64);
    try {
      ToastValues toast = new ToastValues(LIMIT);
      for (byte[] chunk : Arrays.copyOf(rows, rows.length - 1)) {
        toast.addChunk(chunk, 0, chunk.length);
      }
      byte[] row = rows[rows.length - 1];
      printer.inserted(table(TEXT), row, 0, row.length, toast).writeTo(out);
      return new String(out.toArray(), ISO_8859_1);
    } catch (UndecodableWalException undecodable) {
      return undecodable.reason() + " " + undecodable.detail();
    }
  }

  private static byte[] damage(byte[] sound, SplittableRandom random) {
    int length = random.nextInt(10) > 0 ? sound.length : 1 + random.nextInt(sound.length + 8);
    byte[] row = Arrays.copyOf(sound, length);
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(length);
      int kind = random.nextInt(3);
      if (kind == 0 && at + 4 <= length) {
        int word = EXTREME_WORDS[random.nextInt(EXTREME_WORDS.length)];
        ByteBuffer.wrap(row).order(LITTLE_ENDIAN).putInt(at, word);
      } else {
        row[at] = (byte) (kind == 1 ? row[at] ^ 1 << random.nextInt(8) : random.nextInt(256));
      }
    }
    return row;
  }

  private static byte[] row(int attributes, byte[] data) {
    return ByteBuffer.allocate(6 + data.length)
        .put(new byte[] {(byte) attributes, 0, 0, 0, 24, 0})
        .put(data)
        .array();
  }

  private static byte[] chunk(int sequence, byte[] data) {
    ByteBuffer columns = ByteBuffer.allocate(12 + data.length).order(LITTLE_ENDIAN);
    return row(
        3, columns.putInt(77).putInt(sequence).putInt((4 + data.length) << 2).put(data).array());
  }

  private static byte[] pointer(int contentBytes, int storedBytes) {
    ByteBuffer pointer = ByteBuffer.allocate(18).order(LITTLE_ENDIAN).put(new byte[] {1, 18});
    return row(1, pointer.putInt(contentBytes + 4).putInt(storedBytes).putInt(77).array());
  }

  private static String tupleData(String text) {
    ByteWriter header = new ByteWriter(7).int16(1).int8('t').int32(text.length());
    return new String(header.toArray(), ISO_8859_1) + text;
  }

  private static StoredType base(String outputFunction, int length, int alignment) {
    return StoredType.base(new Storage(0, outputFunction, length, alignment), outputFunction, 15);
  }

  private static List<ColumnLayout> columns(StoredType... types) {
    return Arrays.stream(types)
        .map(type -> new ColumnLayout("c", 0, -1, type, true, false, Optional.empty()))
        .toList();
  }

  private static TableLayout table(StoredType type) {
    return new TableLayout(1, "public", "t", 'f', columns(type), Optional.empty());
  }
}
