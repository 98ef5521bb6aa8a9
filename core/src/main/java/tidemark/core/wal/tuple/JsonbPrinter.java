package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/**
 * The counterpart of {@code jsonb_out}. A container is a header, an entry for each child, and the
 * children's data. The children of an object are all its keys, followed by all its values.
 */
final class JsonbPrinter {
  /** Keeps the recursion within a small thread stack. */
  private static final int MAX_DEPTH = 200;

  /** The low bits of a header are a count, and those of an entry a length or an end offset. */
  private static final int NUMBER_MASK = 0x0FFF_FFFF;

  // The high bits of a header. A lone scalar is stored as an array of one.
  private static final int OBJECT = 2;
  private static final int ARRAY = 4;
  private static final int LONE_SCALAR = 5;

  // The type bits of an entry.
  private static final int STRING = 0;
  private static final int NUMERIC = 1;
  private static final int FALSE = 2;
  private static final int TRUE = 3;
  private static final int NULL = 4;
  private static final int CONTAINER = 5;

  private static final StoredType STORED_NUMERIC =
      StoredType.unsupported(new StoredType.Storage(1700, "numeric", StoredType.VARLENA, 4));

  /** Iterates over the children of a container. */
  private static final class Children {
    private final DatumReader entries;
    private final DatumReader data;
    private int offset;
    private int type;

    Children(DatumReader entries, DatumReader data, int offset) {
      this.entries = entries;
      this.data = data;
      this.offset = offset;
    }

    /** Returns the data of the next child, and sets {@link #type}. */
    DatumReader next() {
      int entry = entries.int32();
      boolean hasEndOffset = entry < 0;
      int length = (entry & NUMBER_MASK) - (hasEndOffset ? offset : 0);
      type = entry >>> 28 & 7;
      offset += length;
      return data.take(length);
    }

    Children duplicate() {
      return new Children(entries.duplicate(), data.duplicate(), offset);
    }
  }

  private JsonbPrinter() {}

  static void print(DatumReader value, TextBuffer out) {
    container(value, 0, out);
  }

  private static void container(DatumReader in, int depth, TextBuffer out) {
    if (depth > MAX_DEPTH) {
      throw new UndecodableWalException(
          Reason.TOO_LARGE, "a jsonb value is nested more than " + MAX_DEPTH + " levels deep");
    }
    int header = in.int32();
    int kind = header >>> 28;
    int count = header & NUMBER_MASK;
    Children children = new Children(in.take((kind == OBJECT ? 8L : 4L) * count), in, 0);
    if (kind == OBJECT) {
      object(children, count, depth, out);
    } else if (kind == ARRAY) {
      out.put('[');
      for (int i = 0; i < count; i++) {
        child(children, depth, out.put(i == 0 ? "" : ", "));
      }
      out.put(']');
    } else if (kind == LONE_SCALAR && count == 1 && depth == 0) {
      child(children, depth, out);
    } else {
      throw malformed("a jsonb container is of an unknown kind");
    }
  }

  private static void object(Children children, int count, int depth, TextBuffer out) {
    Children keys = children.duplicate();
    for (int i = 0; i < count; i++) {
      children.next();
      if (children.type != STRING) {
        throw malformed("a jsonb key is not a string");
      }
    }
    out.put('{');
    for (int i = 0; i < count; i++) {
      string(keys.next(), out.put(i == 0 ? "" : ", "));
      child(children, depth, out.put(": "));
    }
    out.put('}');
  }

  private static void child(Children children, int depth, TextBuffer out) {
    DatumReader data = children.next();
    switch (children.type) {
      case STRING -> string(data, out);
      case FALSE -> out.put("false");
      case TRUE -> out.put("true");
      case NULL -> out.put("null");
      case NUMERIC -> number(data, out);
      case CONTAINER -> {
        data.align(4);
        container(data, depth + 1, out);
      }
      default -> throw malformed("a jsonb value is of an unknown kind");
    }
    data.expectEnd();
  }

  private static void number(DatumReader data, TextBuffer out) {
    data.align(4);
    if (data.isAtCompressed(STORED_NUMERIC)) {
      throw malformed("a number inside a jsonb value is compressed");
    }
    DatumReader number = data.takeValue(STORED_NUMERIC);
    DecimalPrinters.numeric(number, out);
    number.expectEnd();
  }

  private static void string(DatumReader characters, TextBuffer out) {
    out.put('"');
    for (characters.copyUntilEscaped(out);
        characters.remaining() > 0;
        characters.copyUntilEscaped(out)) {
      escape(characters.uint8(), out.put('\\'));
    }
    out.put('"');
  }

  private static void escape(int character, TextBuffer out) {
    int known = "\"\\\b\f\n\r\t".indexOf(character);
    if (known >= 0) {
      out.put("\"\\bfnrt".charAt(known));
    } else if (character == 0) {
      throw malformed("a jsonb string has a zero byte");
    } else {
      out.put("u00").hex(character);
    }
  }
}
