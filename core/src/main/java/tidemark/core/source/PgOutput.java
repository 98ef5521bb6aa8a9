package tidemark.core.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.ByteReader;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.ClosureReason;

/** Decodes one connection's replication messages: {@code pgoutput}, version 2, text values. */
public final class PgOutput {
  /**
   * A commit record has 46 bytes or more. If its transaction has changed a relation, a count and at
   * least three invalidation messages follow.
   */
  private static final int SHORTEST_COMMIT_OF_DDL = 46 + 4 + 3 * 16;

  /** PostgreSQL counts time from 2000. */
  public static final long EPOCH_MICROS = 946_684_800_000_000L;

  /** What a walsender puts before the output plugin's data. */
  private static final int HEADER_BYTES = 25;

  /** Where a message's fields begin, after its tag. */
  public static final int BODY_OFFSET = HEADER_BYTES + 1;

  /** Tidemark's own tag, which PostgreSQL does not use; see {@link #oversizedChange}. */
  private static final char OVERSIZED = '!';

  private enum State {
    BETWEEN,
    IN_COMMITTED,
    IN_STREAM
  }

  private State state = State.BETWEEN;
  private int xid;
  private final SourceEncoding encoding;

  /** For a source in UTF-8, or for a caller that reads no names or values. */
  public PgOutput() {
    this(new SourceEncoding.Utf8());
  }

  /** Names are converted from this encoding. Values are left to a {@link RowTranscoder}. */
  public PgOutput(SourceEncoding encoding) {
    this.encoding = encoding;
  }

  /** Returns the message's event; none for a message that only frames others. */
  public Optional<WalEvent> decode(byte[] message) {
    ByteReader in = new ByteReader("a message from the source", message);
    int type = in.int8();
    Optional<WalEvent> event =
        switch (type) {
          case 'w' -> data(in);
          case 'k' -> keepalive(in);
          default -> throw in.corrupt("the message type is unknown: " + type);
        };
    in.expectEnd();
    return event;
  }

  /** The LSN of the change that a message has. */
  public static Lsn lsnOf(byte[] message) {
    return new Lsn(ByteBuffer.wrap(message).getLong(1));
  }

  /** The output plugin's tag, such as 'I' for an insert; zero for a keepalive. */
  public static int tagOf(byte[] message) {
    return message.length > HEADER_BYTES && message[0] == 'w' ? message[HEADER_BYTES] : 0;
  }

  /**
   * The message that stands for a change which is too large to read.
   *
   * @param start that change's message, up to the end of its table's OID
   */
  public static byte[] oversizedChange(byte[] start) {
    byte[] message = start.clone();
    message[HEADER_BYTES] = OVERSIZED;
    return message;
  }

  /** Whether this is a keepalive that the source wants answered at once. */
  public static boolean wantsReply(byte[] message) {
    return message.length > 1 && message[0] == 'k' && message[message.length - 1] != 0;
  }

  /** When the source sent this message, by its own clock, in microseconds since 1970. */
  public static long sentMicros(byte[] message) {
    int at = message.length > 0 && message[0] == 'w' ? 17 : 9;
    return message.length < at + 8 ? 0 : ByteBuffer.wrap(message).getLong(at) + EPOCH_MICROS;
  }

  /** Wraps the output plugin's {@code data} as a walsender would, but without a send time. */
  public static byte[] asSent(long lsn, ByteBuffer data) {
    return ByteBuffer.allocate(HEADER_BYTES + data.remaining())
        .put((byte) 'w')
        .putLong(lsn)
        .putLong(lsn)
        .putLong(0)
        .put(data)
        .array();
  }

  public static byte[] keepalive(Lsn lsn) {
    return ByteBuffer.allocate(18).put((byte) 'k').putLong(lsn.bits()).array();
  }

  /** What a reader tells a walsender. A flush LSN of zero confirms nothing. */
  public static byte[] standbyStatus(
      long received, long flushed, long nowMicros, boolean wantsReply) {
    return ByteBuffer.allocate(34)
        .put((byte) 'r')
        .putLong(received)
        .putLong(flushed)
        .putLong(flushed)
        .putLong(nowMicros - EPOCH_MICROS)
        .put((byte) (wantsReply ? 1 : 0))
        .array();
  }

  private Optional<WalEvent> keepalive(ByteReader in) {
    Lsn lsn = lsn(in);
    // Skips the source's clock and its request for a reply. In the middle of a committed
    // transaction the keepalive is ignored, since nothing guarantees that its LSN lies below that
    // commit.
    in.skip(9);
    return state == State.IN_COMMITTED
        ? Optional.empty()
        : Optional.of(new WalEvent.Keepalive(lsn));
  }

  private Optional<WalEvent> data(ByteReader in) {
    Lsn at = lsn(in);
    in.skip(16); // The WAL's end and the source's clock.
    int tag = in.int8();
    switch (tag) {
      case 'B' -> {
        move(State.BETWEEN, State.IN_COMMITTED, in);
        in.skip(16); // The commit record's start, which is not the commit LSN, and its time.
        xid = in.int32();
      }
      case 'S' -> {
        move(State.BETWEEN, State.IN_STREAM, in);
        xid = in.int32();
        in.skip(1);
      }
      case 'E' -> move(State.IN_STREAM, State.BETWEEN, in);
      case 'C' -> {
        move(State.IN_COMMITTED, State.BETWEEN, in);
        return Optional.of(commit(xid, in));
      }
      case 'c' -> {
        move(State.BETWEEN, State.BETWEEN, in);
        return Optional.of(commit(in.int32(), in));
      }
      case 'A' -> {
        move(State.BETWEEN, State.BETWEEN, in);
        return Optional.of(new WalEvent.Abort(context(in.int32(), in.int32(), in)));
      }
      case 'O', 'Y' -> in.skip(in.remaining()); // Origins and type names: the catalog has those.
      case 'M' -> {
        return logicalMessage(in);
      }
      default -> {
        return Optional.of(change(tag, at, in));
      }
    }
    return Optional.empty();
  }

  private WalEvent change(int tag, Lsn at, ByteReader in) {
    WalEvent.Context context = context(in);
    return switch (tag) {
      case 'I' -> insert(context, in);
      case 'U' -> update(context, at, in);
      case 'D' -> new WalEvent.Delete(context, in.int32(), tuple(in.int8(), "KO", in));
      case 'T' -> truncate(context, at, in);
      case OVERSIZED ->
          new WalEvent.Undecodable(context, in.int32(), ClosureReason.Cause.ROW_TOO_LARGE);
      case 'R' -> relation(context, in);
      default -> throw in.corrupt("the message tag is unknown: " + tag);
    };
  }

  private static WalEvent commit(int xid, ByteReader in) {
    in.skip(1); // Flags.
    Lsn start = lsn(in);
    Lsn end = lsn(in); // This is what a restart must name.
    long length = end.bits() - start.bits();
    return new WalEvent.Commit(
        xid,
        new TimedLsn(end, in.int64() + EPOCH_MICROS),
        length > 0 && length < SHORTEST_COMMIT_OF_DDL
            ? WalEvent.CatalogWrites.BY_OTHERS_AT_MOST
            : WalEvent.CatalogWrites.UNKNOWN);
  }

  private static WalEvent insert(WalEvent.Context context, ByteReader in) {
    WalEvent.Insert insert = new WalEvent.Insert(context, in.int32(), tuple(in.int8(), "N", in));
    if (insert.row().hasUnchangedToast()) {
      throw in.corrupt("a new row has an unchanged column");
    }
    return insert;
  }

  private static WalEvent update(WalEvent.Context context, Lsn at, ByteReader in) {
    int table = in.int32();
    int first = in.int8();
    if (first == 'N') {
      return new WalEvent.Update(context, table, at, Optional.empty(), Tuple.read(in));
    }
    Tuple before = tuple(first, "KO", in);
    return new WalEvent.Update(context, table, at, Optional.of(before), tuple(in.int8(), "N", in));
  }

  private static WalEvent truncate(WalEvent.Context context, Lsn at, ByteReader in) {
    int count = in.int32();
    in.skip(1);
    List<Integer> tables = new ArrayList<>();
    while (tables.size() < count) {
      tables.add(in.int32());
    }
    return new WalEvent.Truncate(context, at, tables);
  }

  private WalEvent relation(WalEvent.Context context, ByteReader in) {
    int table = in.int32();
    String name = name(in) + "." + name(in);
    in.skip(1);
    int count = in.int16();
    List<WalEvent.Attribute> attributes = new ArrayList<>();
    while (attributes.size() < count) {
      in.skip(1);
      attributes.add(new WalEvent.Attribute(name(in), in.int32(), in.int32()));
    }
    return new WalEvent.Relation(context, table, name, attributes);
  }

  /** A name without a UTF-8 form comes out garbled, and so matches none in the catalog. */
  private String name(ByteReader in) {
    byte[] bytes = in.cStringBytes();
    long length = encoding.utf8Length(bytes, 0, bytes.length);
    if (length == SourceEncoding.UNDECODABLE) {
      return new String(bytes, UTF_8);
    }
    ByteBuffer out = ByteBuffer.allocate((int) length);
    encoding.writeUtf8(bytes, 0, bytes.length, out);
    return new String(out.array(), UTF_8);
  }

  private Optional<WalEvent> logicalMessage(ByteReader in) {
    int subXid = state == State.IN_STREAM ? in.int32() : xid;
    boolean transactional = in.flag();
    Lsn at = lsn(in);
    String prefix = in.cString();
    String content = new String(in.bytes(in.int32()), UTF_8);
    return transactional && state != State.BETWEEN
        ? Optional.of(new WalEvent.LogicalMessage(context(xid, subXid, in), at, prefix, content))
        : Optional.empty();
  }

  private WalEvent.Context context(ByteReader in) {
    return switch (state) {
      case BETWEEN -> throw in.corrupt("a change lies outside any transaction");
      case IN_COMMITTED -> new WalEvent.Context(xid, 0);
      case IN_STREAM -> context(xid, in.int32(), in);
    };
  }

  /** Subtransactions get their ids after their parent, so the difference orders them. */
  private static WalEvent.Context context(int xid, int subXid, ByteReader in) {
    if (subXid - xid < 0) {
      throw in.corrupt("a subtransaction is older than its transaction");
    }
    return new WalEvent.Context(xid, subXid - xid);
  }

  private static Tuple tuple(int tag, String allowed, ByteReader in) {
    if (allowed.indexOf(tag) < 0) {
      throw in.corrupt("a row has the unexpected tag " + tag);
    }
    return Tuple.read(in);
  }

  private static Lsn lsn(ByteReader in) {
    long bits = in.int64();
    if (bits < 0) {
      throw in.corrupt("an LSN is out of range");
    }
    return new Lsn(bits);
  }

  private void move(State from, State to, ByteReader in) {
    if (state != from) {
      throw in.corrupt("the message is out of order");
    }
    state = to;
  }
}
