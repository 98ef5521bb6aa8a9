package tidemark.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.core.Fixtures.KEPT;
import static tidemark.core.Fixtures.NULL;
import static tidemark.core.Fixtures.at;
import static tidemark.core.Fixtures.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.Fuzzer;

class CodecFuzzTest {
  private static final List<Change> CHANGES =
      List.of(
          new Change(Change.Kind.INSERT, -2, 0, 0, row("1", "one", NULL)),
          new Change(Change.Kind.TAKE_OVER, 7, 300, 1L << 40, row("2", "", KEPT)));
  private static final List<FrameItem> ITEMS =
      List.of(
          new FrameItem.Part(at(200), 700, 3, CHANGES),
          FrameItem.Chunk.of(4, CHANGES),
          new FrameItem.Rollback(4, 300),
          new FrameItem.Manifest(BitSet.valueOf(new long[] {5, 1})));
  private static final Frame FRAME =
      new Frame(3, 9, false, new QueueOffset(5, 700, at(100)), at(200), true, encode(ITEMS));

  @Test
  void aFrameAndItsItemsComeBackAsTheyWere() {
    Frame decoded = Frame.decode(FRAME.encode());

    assertThat(decoded).usingRecursiveComparison().isEqualTo(FRAME);
    assertThat(FRAME.encode()).hasSize(FRAME.sizeBytes());
    assertThat(encode(decode(decoded.body()))).isEqualTo(FRAME.body());
  }

  @Test
  void everyDamagedFrameIsRefused() {
    byte[] whole = FRAME.encode();
    for (int seed = 0; seed < Fuzzer.ROUNDS; seed++) {
      byte[] damaged = new Fuzzer(seed).damage(whole);

      Optional<Frame> frame = Fuzzer.decoded(damaged, () -> Frame.decode(damaged));

      assertThat(frame.isPresent()).as("seed %d", seed).isEqualTo(Arrays.equals(damaged, whole));
    }
  }

  @Test
  void anItemThatIsCutShortIsRefused() {
    for (FrameItem item : ITEMS) {
      byte[] whole = encode(List.of(item));
      for (int length = 0; length < whole.length; length++) {
        ByteReader in = new ByteReader("an item", Arrays.copyOf(whole, length));
        assertThatThrownBy(() -> FrameItem.read(in)).isInstanceOf(CorruptException.class);
      }
    }
  }

  /** As if the damage had happened before the checksum was computed. */
  @Test
  void damagedItemsGiveAClearErrorOrItemsThatEncodeToThemselves() {
    int accepted = 0;
    for (int seed = 0; seed < Fuzzer.ROUNDS; seed++) {
      byte[] damaged = new Fuzzer(seed).damage(FRAME.body());

      Optional<List<FrameItem>> items = Fuzzer.decoded(damaged, () -> decode(damaged));

      if (items.isPresent()) {
        accepted++;
        byte[] again = encode(items.get());
        assertThat(encode(decode(again))).as("seed %d", seed).isEqualTo(again);
      }
    }
    assertThat(accepted).isStrictlyBetween(Fuzzer.ROUNDS / 20, Fuzzer.ROUNDS / 2);
  }

  private static byte[] encode(List<FrameItem> items) {
    ByteWriter out = new ByteWriter(0);
    items.forEach(item -> item.writeTo(out));
    return out.toArray();
  }

  private static List<FrameItem> decode(byte[] body) {
    List<FrameItem> items = new ArrayList<>();
    for (ByteReader in = new ByteReader("a body", body); in.remaining() > 0; ) {
      items.add(FrameItem.read(in));
      if (items.get(items.size() - 1) instanceof FrameItem.Chunk chunk) {
        Change.readAll(new ByteReader("a chunk", chunk.encoded()));
      }
    }
    return items;
  }
}
