package tidemark.core.source;

/** What a message does to a streamed transaction, as {@link PgOutput#glance} tells it. */
public sealed interface Glance {
  /** A block of the transaction's changes begins. */
  record Block(int xid) implements Glance {}

  /** Something that a rollback would have to take back. */
  record Change(Event.Context context) implements Glance {}

  /** Anyone can write one, so it counts only if it is signed. */
  record Message(Event.Notice notice) implements Glance {}

  record Commit(int xid) implements Glance {}

  record Abort(Event.Context context) implements Glance {}
}
