package tidemark.core.source;

import java.util.HexFormat;
import java.util.Optional;
import java.util.function.ToLongFunction;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.ClosureReason;

/**
 * Converts the values in the source's events to UTF-8.
 *
 * @param largestChangeBytes the most that the change at an LSN and its converted copy may take
 *     together
 */
public record RowTranscoder(SourceEncoding encoding, ToLongFunction<Lsn> largestChangeBytes) {
  public static final RowTranscoder NONE =
      new RowTranscoder(new SourceEncoding.Utf8(), at -> Long.MAX_VALUE);

  /**
   * Begins the body of a logical message that the source could not convert, and has written in hex.
   */
  private static final String UNCONVERTED = "Unconverted ";

  /**
   * Call this only after the signature check, since a logical message is signed in its original
   * encoding.
   */
  public WalEvent convert(SourceEvent received) {
    return received.event() instanceof WalEvent.Row row
        ? convert(row, received.at())
        : convertLogicalMessage(received.event());
  }

  private WalEvent convertLogicalMessage(WalEvent event) {
    if (encoding instanceof SourceEncoding.Utf8
        || !(event instanceof WalEvent.LogicalMessage logicalMessage)
        || !logicalMessage.body().startsWith(UNCONVERTED)) {
      return event;
    }
    byte[] body = HexFormat.of().parseHex(logicalMessage.body().substring(UNCONVERTED.length()));
    String content = logicalMessage.savepoint() + " " + encoding.decodeJson(body);
    return new WalEvent.LogicalMessage(
        logicalMessage.context(), logicalMessage.at(), logicalMessage.prefix(), content);
  }

  /** No change comes out longer than this many times its message. */
  public int maxGrowth() {
    return encoding instanceof SourceEncoding.Mapped ? SourceEncoding.MAX_GROWTH : 1;
  }

  /** The change in UTF-8, or else an {@link WalEvent.Undecodable} in its place. */
  WalEvent convert(WalEvent.Row change, Lsn at) {
    if (encoding instanceof SourceEncoding.Utf8) {
      return change;
    }
    Tuple row = change.row();
    Optional<Tuple> before =
        change instanceof WalEvent.Update update ? update.before() : Optional.empty();
    long growth = growth(row);
    long growthBefore = before.map(this::growth).orElse(0L);
    if (growth == Long.MIN_VALUE || growthBefore == Long.MIN_VALUE) {
      return refuse(change, ClosureReason.Cause.UNDECODABLE_VALUE);
    } else if (encoding instanceof SourceEncoding.SqlAscii
        || (isAscii(row) && before.map(RowTranscoder::isAscii).orElse(true))) {
      return change;
    }
    long size = (long) row.sizeBytes() + before.map(Tuple::sizeBytes).orElse(0);
    if (2 * size + growth + growthBefore
        > Math.min(largestChangeBytes.applyAsLong(at), Integer.MAX_VALUE)) {
      return refuse(change, ClosureReason.Cause.ROW_TOO_LARGE);
    }
    Tuple converted = row.rewritten((int) growth, encoding::writeUtf8);
    if (change instanceof WalEvent.Update) {
      Optional<Tuple> old = before.map(it -> it.rewritten((int) growthBefore, encoding::writeUtf8));
      return new WalEvent.Update(change.context(), change.table(), at, old, converted);
    }
    return change instanceof WalEvent.Insert
        ? new WalEvent.Insert(change.context(), change.table(), converted)
        : new WalEvent.Delete(change.context(), change.table(), converted);
  }

  private static WalEvent refuse(WalEvent.Row change, ClosureReason.Cause cause) {
    return new WalEvent.Undecodable(change.context(), change.table(), cause);
  }

  /**
   * By how many bytes the row is longer in UTF-8; {@link Long#MIN_VALUE} if it has no such form.
   */
  private long growth(Tuple row) {
    long growth = 0;
    for (int column = 0; column < row.columns(); column++) {
      if (row.hasValue(column)) {
        long length = encoding.utf8Length(row.array(), row.from(column), row.to(column));
        if (length == SourceEncoding.UNDECODABLE) {
          return Long.MIN_VALUE;
        }
        growth += length - (row.to(column) - row.from(column));
      }
    }
    return growth;
  }

  private static boolean isAscii(Tuple row) {
    byte[] bytes = row.array();
    for (int column = 0; column < row.columns(); column++) {
      for (int i = row.from(column); i < row.to(column); i++) {
        if (bytes[i] < 0) {
          return false;
        }
      }
    }
    return true;
  }
}
