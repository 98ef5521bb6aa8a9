package tidemark.core.source;

/** What a message does to a streamed transaction, as {@link PgOutput#peekStreamed} tells it. */
public sealed interface StreamedMessageInfo {
  /** A block of the transaction's changes begins. */
  record Block(int xid) implements StreamedMessageInfo {}

  /** Something that a rollback would have to take back. */
  record Change(WalEvent.Context context) implements StreamedMessageInfo {}

  /** Anyone can write one, so it counts only if it is signed. */
  record Message(WalEvent.LogicalMessage logicalMessage) implements StreamedMessageInfo {}

  record Commit(int xid) implements StreamedMessageInfo {}

  record Abort(WalEvent.Context context) implements StreamedMessageInfo {}
}
