package tidemark.core.source;

import tidemark.core.log.Lsn;

/**
 * An event as either decoder gives it, with its values still in the source's encoding.
 *
 * @param at where the WAL record of a change begins. It means nothing for other events.
 */
public record SourceEvent(WalEvent event, Lsn at) {
  public static SourceEvent of(WalEvent event) {
    return new SourceEvent(event, Lsn.ZERO);
  }

  /** The size of its rows, or of its text. */
  public long sizeBytes() {
    if (event instanceof WalEvent.Rows rows) {
      return rows.sizeBytes();
    } else if (event instanceof WalEvent.Row row) {
      return row.sizeBytes();
    }
    return event instanceof WalEvent.LogicalMessage message ? message.content().length() : 0;
  }
}
