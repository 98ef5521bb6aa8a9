package tidemark.core.log;

import java.util.List;

/**
 * One change to one row, on the channel that owns the row's key.
 *
 * @param savepoint 0 outside any savepoint; otherwise a number that is higher for one that was set
 *     later, so that a rollback to savepoint n undoes exactly the changes so far with n or more
 * @param operand a number that some kinds need, and otherwise 0: see {@link #handover}, {@link
 *     #barrier}, {@link #token} and {@link #offset}
 */
public record Change(Kind kind, int table, int savepoint, long operand, Tuple row) {
  /** The ordinals are part of the frame format. */
  public enum Kind {
    INSERT,
    UPDATE,
    DELETE,
    /** An update changed this row's key: set its values aside for the new key's channel. */
    HAND_OVER,
    /** An insert whose kept columns are among the values that were handed over. */
    TAKE_OVER,
    /** Not a row, but a {@link ValueFragment} of a value in one that follows. */
    FRAGMENT,
    /**
     * Not a row: all channels of a copy meet here, and the revision that one of them holds is made.
     */
    BARRIER,
    /** A row of a table that is being copied again. */
    LOAD,
    /** Not a row: the copy whose token it holds is whole, and the deferred changes are now due. */
    REPLAY,
    /** A {@code FRAGMENT} for a {@code LOAD}, which has a later commit. */
    LOAD_FRAGMENT
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  /**
   * The name that a {@code HAND_OVER} and its {@code TAKE_OVER} share. It is the place of their
   * update in the source's log, and so the same whenever that is read again.
   */
  public long handover() {
    return operand;
  }

  /** The name of a {@code BARRIER}, which likewise follows from its place in the log. */
  public long barrier() {
    return operand;
  }

  /** For a {@code REPLAY}, the token of the copy. Its row holds the {@link XidSnapshot}. */
  public long token() {
    return operand;
  }

  /** Where in its value a fragment begins. */
  public int offset() {
    return (int) operand;
  }

  /** The insert that this {@code TAKE_OVER} is, given the row that was handed over. */
  public Change takenOver(Tuple handedOver) {
    return new Change(Kind.INSERT, table, savepoint, operand, row.filledFrom(handedOver));
  }

  public static void writeAll(List<Change> changes, ByteWriter out) {
    out.varint(changes.size());
    for (Change change : changes) {
      out.int8(KINDS.indexOf(change.kind)).varint(Integer.toUnsignedLong(change.table));
      change.row.writeTo(out.varint(change.savepoint).varint(change.operand));
    }
  }

  public static List<Change> readAll(ByteReader in) {
    return in.list(Change::read);
  }

  private static Change read(ByteReader in) {
    int kind = in.int8();
    if (kind >= KINDS.size()) {
      throw in.corrupt("a change has the unknown kind " + kind);
    }
    return new Change(
        KINDS.get(kind), (int) in.varint(), (int) in.varint(), in.varint(), Tuple.read(in));
  }
}
