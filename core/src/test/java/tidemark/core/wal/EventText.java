package tidemark.core.wal;

import java.util.HexFormat;
import tidemark.core.log.ByteWriter;
import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;

/** Events in a form that tests can compare. */
final class EventText {
  private EventText() {}

  /** The first letter of the event's kind. */
  static char tag(SourceEvent next) {
    return next.event().getClass().getSimpleName().charAt(0);
  }

  static String whole(SourceEvent next) {
    if (!(next.event() instanceof WalEvent.Row change)) {
      return next.event().toString();
    }
    ByteWriter rows = new ByteWriter(64);
    change.row().writeTo(rows);
    if (change instanceof WalEvent.Update update) {
      update.before().ifPresent(before -> before.writeTo(rows));
    }
    return "%s %s %s %d %s"
        .formatted(
            tag(next),
            next.at(),
            change.context(),
            change.table(),
            HexFormat.of().formatHex(rows.toArray()));
  }
}
