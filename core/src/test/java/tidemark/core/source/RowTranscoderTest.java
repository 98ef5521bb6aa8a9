package tidemark.core.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.ClosureReason;

class RowTranscoderTest {
  private static final WalEvent.Context CONTEXT = new WalEvent.Context(7, 0);

  /** Three characters in the manner of EUC, of two, three and four bytes. */
  private static final SourceEncoding EUC =
      new SourceEncoding.Mapped(
          Map.of(
              0xbfe5, "水".getBytes(UTF_8),
              0x8fabb1, "é".getBytes(UTF_8),
              0x8ea2a1a1, "乂".getBytes(UTF_8)));

  @Test
  void bothRowsOfAnUpdateAreConvertedAndNullsStay() {
    WalEvent.Update update =
        (WalEvent.Update) convert(EUC, 1000, update(row("8fabb1"), row("61bfe58ea2a1a162")));
    assertThat(update.before().orElseThrow().text(1)).isEqualTo("é");
    assertThat(update.row().text(1)).isEqualTo("a水乂b");
    assertThat(update.row().hasValue(0)).isFalse();
    assertThat(update.row().isUnchangedToast(2)).isTrue();
  }

  @Test
  void bytesWithoutAUtf8FormInEitherRowRefuseTheChange() {
    for (String bad : new String[] {"bf", "bf61", "a1a1bfe5", "8ea2a1a2bfe5"}) {
      assertThat(convert(EUC, 1000, update(row("61"), row(bad))))
          .isEqualTo(refusal(ClosureReason.Cause.UNDECODABLE_VALUE));
      assertThat(convert(EUC, 1000, update(row(bad), row("61"))))
          .isEqualTo(refusal(ClosureReason.Cause.UNDECODABLE_VALUE));
    }
  }

  @Test
  void sqlAsciiPassesOnlyValidUtf8() {
    SourceEncoding ascii = new SourceEncoding.SqlAscii();
    WalEvent.Row valid = update(row("61"), row("61f09f8c8a".repeat(2000)));
    assertThat(convert(ascii, 0, valid)).isSameAs(valid);
    for (String bad : new String[] {"81", "61e6b0", "eda080", "c0af"}) {
      assertThat(convert(ascii, 0, update(row("61"), row(bad))))
          .isEqualTo(refusal(ClosureReason.Cause.UNDECODABLE_VALUE));
    }
  }

  @Test
  void aChangeIsRefusedIfItsCopyWouldNotFitAndNeedsNoCopyIfItIsAscii() {
    assertThat(convert(EUC, 1000, update(row("61"), row("bfe5".repeat(250)))))
        .isEqualTo(refusal(ClosureReason.Cause.ROW_TOO_LARGE));
    WalEvent.Row ascii = update(row("61"), row("61".repeat(900)));
    assertThat(convert(EUC, 1000, ascii)).isSameAs(ascii);
  }

  private static WalEvent convert(SourceEncoding encoding, long limit, WalEvent.Row change) {
    return new RowTranscoder(encoding, at -> limit).convert(change, Lsn.ZERO);
  }

  private static WalEvent refusal(ClosureReason.Cause cause) {
    return new WalEvent.Undecodable(CONTEXT, 1, cause);
  }

  private static WalEvent.Row update(Tuple before, Tuple after) {
    return new WalEvent.Update(CONTEXT, 1, Lsn.ZERO, Optional.of(before), after);
  }

  /** A null, these bytes, and an unchanged value. */
  private static Tuple row(String hex) {
    byte[] value = HexFormat.of().parseHex(hex);
    ByteWriter out = new ByteWriter(64).int16(3).int8('n').int8('t').int32(value.length);
    out.bytes(value, 0, value.length).int8('u');
    return Tuple.read(new ByteReader("a row", out.toArray()));
  }
}
