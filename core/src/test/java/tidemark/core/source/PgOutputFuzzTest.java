package tidemark.core.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.core.Fixtures.KEPT;
import static tidemark.core.Fixtures.NULL;
import static tidemark.core.Fixtures.at;
import static tidemark.core.Fixtures.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import tidemark.core.Fixtures;
import tidemark.core.Fuzzer;
import tidemark.core.capture.Capture;
import tidemark.core.capture.ChannelWatermarks;
import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Change;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.CorruptException;
import tidemark.core.log.Frame;
import tidemark.core.log.FrameItem;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.Tuple;
import tidemark.core.routing.CapturePartition;
import tidemark.core.routing.Router;

/**
 * The protocol has no checksum, so damage can turn one valid message into another. A right result
 * is then one that says exactly what the damaged bytes say.
 */
class PgOutputFuzzTest {
  private static final Capture.Input SUBJECT = Fixtures.subject(2, Map.of(7, List.of(0, 1)));
  private static final OptionalInt WHOLE = OptionalInt.empty();
  private static final List<byte[]> SESSION =
      List.of(
          WalsenderMessages.begin(700, 150),
          WalsenderMessages.relation(Fixtures.table(7)).at(100, WHOLE),
          WalsenderMessages.insert(7, row("1", "one", NULL)).at(110, WHOLE),
          WalsenderMessages.update(7, row("1", "two", KEPT)).at(120, WHOLE),
          WalsenderMessages.update(7, row("1", NULL, NULL), row("22", "three", KEPT))
              .at(130, WHOLE),
          WalsenderMessages.logicalMessage("tidemark", "0 7").at(140, WHOLE),
          WalsenderMessages.commit(150, 190, 1_800_000_000_000_000L),
          WalsenderMessages.keepalive(200),
          WalsenderMessages.streamStart(701, true),
          WalsenderMessages.delete(7, row("22", NULL, NULL)).at(210, OptionalInt.of(701)),
          WalsenderMessages.insert(7, row("333", "four", "five")).at(220, OptionalInt.of(702)),
          WalsenderMessages.truncate(7).at(230, OptionalInt.of(702)),
          WalsenderMessages.streamStop(),
          WalsenderMessages.streamAbort(701, 702),
          WalsenderMessages.streamCommit(701, 250, 290, 1_800_000_000_000_001L));

  @Test
  void theUndamagedSessionIsCapturedToItsEnd() {
    List<Frame> frames = new ArrayList<>();
    Capture capture = capture(frames);
    PgOutput decoder = new PgOutput();

    SESSION.forEach(message -> decoder.decode(message).ifPresent(capture::accept));

    assertThat(capture.obstacle()).isEmpty();
    assertThat(capture.read().lsn().bits()).isEqualTo(290);
  }

  @Test
  void aMessageThatIsCutShortOrRunsOnIsRefused() {
    for (int index = 0; index < SESSION.size(); index++) {
      byte[] whole = SESSION.get(index);
      for (int length = 0; length <= whole.length + 1; length++) {
        PgOutput decoder = new PgOutput();
        SESSION.subList(0, index).forEach(decoder::decode);
        byte[] message = Arrays.copyOf(whole, length);
        if (length != whole.length) {
          assertThatThrownBy(() -> decoder.decode(message)).isInstanceOf(CorruptException.class);
        }
      }
    }
  }

  @Test
  void anInsertWithAKeptColumnIsRefused() {
    PgOutput decoder = new PgOutput();
    decoder.decode(WalsenderMessages.begin(700, 150));
    byte[] insert = WalsenderMessages.insert(7, row("1", "one", KEPT)).at(110, WHOLE);

    assertThatThrownBy(() -> decoder.decode(insert)).isInstanceOf(CorruptException.class);
  }

  @Test
  void aDamagedSessionGivesAClearErrorOrRowsThatItHolds() {
    int refused = 0;
    for (int seed = 0; seed < Fuzzer.ROUNDS; seed++) {
      List<byte[]> session = damaged(new Fuzzer(seed));
      List<Frame> frames = new ArrayList<>();
      refused += readsToTheEnd(session, frames) ? 0 : 1;
      for (Frame frame : frames) {
        for (Change change : changes(frame)) {
          checkIsRight(change, frame.queue(), session, "seed " + seed);
        }
      }
    }
    assertThat(refused).isStrictlyBetween(Fuzzer.ROUNDS / 10, Fuzzer.ROUNDS * 9 / 10);
  }

  private static List<byte[]> damaged(Fuzzer fuzzer) {
    List<byte[]> session = new ArrayList<>(SESSION);
    int index = fuzzer.below(session.size());
    switch (fuzzer.below(10)) {
      case 0 -> session.remove(index);
      case 1 -> Collections.swap(session, index, fuzzer.below(session.size()));
      default -> session.set(index, fuzzer.damage(session.get(index)));
    }
    return session;
  }

  private static boolean readsToTheEnd(List<byte[]> session, List<Frame> frames) {
    Capture capture = capture(frames);
    PgOutput decoder = new PgOutput();
    for (byte[] message : session) {
      boolean taken =
          Fuzzer.decoded(
                  message,
                  () -> {
                    decoder.decode(message).ifPresent(event -> accept(event, message, capture));
                    return true;
                  })
              .isPresent();
      if (!taken) {
        return false;
      }
    }
    return true;
  }

  private static void accept(WalEvent event, byte[] message, Capture capture) {
    if (event instanceof WalEvent.Row change) {
      ByteWriter row = new ByteWriter(64);
      change.row().writeTo(row);
      assertThat(message).endsWith(row.toArray());
    }
    capture.accept(event);
  }

  private static void checkIsRight(Change change, int channel, List<byte[]> session, String seed) {
    if (change.kind() == Change.Kind.BARRIER) {
      return; // It holds no row.
    }
    Tuple row = change.row();
    assertThat(row.columns()).as(seed).isEqualTo(3);
    assertThat(row.hasValue(0)).as(seed).isTrue();
    assertThat(change.kind() == Change.Kind.INSERT && row.hasUnchangedToast()).as(seed).isFalse();
    Router router = new Router(SUBJECT.catalog(), SUBJECT.plan());
    assertThat(router.route(change.table()).orElseThrow().channel(row)).as(seed).isEqualTo(channel);
    for (int column = 0; column < row.columns(); column++) {
      if (row.hasValue(column)) {
        int from = row.from(column) - Integer.BYTES; // With its length, so a fragment will not do.
        String value = new String(row.array(), from, row.to(column) - from, ISO_8859_1);
        assertThat(session.stream().anyMatch(m -> new String(m, ISO_8859_1).contains(value)))
            .as(seed)
            .isTrue();
      }
    }
  }

  private static List<Change> changes(Frame frame) {
    List<Change> changes = new ArrayList<>();
    for (ByteReader body = new ByteReader("a body", frame.body()); body.remaining() > 0; ) {
      FrameItem item = FrameItem.read(body);
      if (item instanceof FrameItem.Part part) {
        changes.addAll(part.changes());
      } else if (item instanceof FrameItem.Chunk chunk) {
        changes.addAll(Change.readAll(new ByteReader("a chunk", chunk.encoded())));
      }
    }
    return changes;
  }

  private static Capture capture(List<Frame> frames) {
    ChannelWatermarks watermarks =
        new ChannelWatermarks(CapturePartition.whole(2), List.of(at(1), at(1)), at(1));
    return new Capture(
        new Capture.Settings(400, 1, Long.MAX_VALUE, Long.MAX_VALUE, true),
        SUBJECT,
        new Capture.Recovered(
            1, Collections.nCopies(3, QueueOffset.start(at(1))), watermarks, CommitDigest.NONE),
        frames::add);
  }
}
