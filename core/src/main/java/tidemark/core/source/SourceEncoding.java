package tidemark.core.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.Map;
import tidemark.core.log.ByteWriter;
import tidemark.core.schema.Table;

/**
 * Converts text from the source's encoding to UTF-8, in which everything travels. PostgreSQL could
 * do that, but would end the stream at the first byte that has no UTF-8 form.
 */
public sealed interface SourceEncoding {
  /** No character's UTF-8 form is longer than this many times its form on the source. */
  int MAX_GROWTH = 3;

  int MAX_CHARACTER_BYTES = 4;

  /** Stands for the length of text that has no UTF-8 form. */
  long UNDECODABLE = -1;

  /** How long these bytes are in UTF-8, or {@link #UNDECODABLE}. */
  long utf8Length(byte[] bytes, int from, int to);

  /** Only for bytes that have a UTF-8 form. */
  default void writeUtf8(byte[] bytes, int from, int to, ByteBuffer out) {
    out.put(bytes, from, to - from);
  }

  /**
   * For descriptions of the schema, which must arrive whatever is in them. A byte without a UTF-8
   * form becomes {@link Table#SUBSTITUTE}.
   */
  default String decodeJson(byte[] json) {
    if (this instanceof Utf8) {
      return new String(json, UTF_8);
    }
    byte[] substitute = "\\u%04x".formatted((int) Table.SUBSTITUTE).getBytes(UTF_8);
    ByteWriter out = new ByteWriter(json.length);
    ByteBuffer character = ByteBuffer.allocate(MAX_CHARACTER_BYTES * MAX_GROWTH);
    for (int from = 0, to; from < json.length; from = to) {
      int limit = Math.min(from + MAX_CHARACTER_BYTES, json.length);
      to = from + 1;
      while (to <= limit && utf8Length(json, from, to) == UNDECODABLE) {
        to++;
      }
      if (to <= limit) {
        writeUtf8(json, from, to, character.clear());
        out.bytes(character.array(), 0, character.position());
      } else {
        out.bytes(substitute, 0, substitute.length);
        to = from + 1;
      }
    }
    return new String(out.toArray(), UTF_8);
  }

  /** The source has checked all its text, so there is nothing to do. */
  record Utf8() implements SourceEncoding {
    @Override
    public long utf8Length(byte[] bytes, int from, int to) {
      return (long) to - from;
    }
  }

  /** The source accepts any bytes. Those that are valid UTF-8 are passed on as they are. */
  record SqlAscii() implements SourceEncoding {
    private static final int BUFFER_CHARS = 1024;

    @Override
    public long utf8Length(byte[] bytes, int from, int to) {
      int ascii = from;
      while (ascii < to && bytes[ascii] >= 0) {
        ascii++;
      }
      return ascii == to || isUtf8(ByteBuffer.wrap(bytes, ascii, to - ascii))
          ? (long) to - from
          : UNDECODABLE;
    }

    private static boolean isUtf8(ByteBuffer in) {
      CharsetDecoder decoder = UTF_8.newDecoder();
      CharBuffer discarded = CharBuffer.allocate(Math.min(in.remaining() + 1, BUFFER_CHARS));
      CoderResult result;
      do {
        result = decoder.decode(in, discarded.clear(), true);
      } while (result.isOverflow());
      return !result.isError();
    }
  }

  /**
   * Any other server encoding. In all of them a character is an ASCII byte, or up to four bytes
   * that are not ASCII and of which the first tells how many there are.
   *
   * @param characters the UTF-8 form of each that is not ASCII, by its bytes as a big-endian number
   */
  record Mapped(Map<Integer, byte[]> characters) implements SourceEncoding {
    @Override
    public long utf8Length(byte[] bytes, int from, int to) {
      long length = 0;
      int pending = 0;
      for (int i = from; i < to && pending >>> 24 == 0; i++) {
        if (pending == 0 && bytes[i] >= 0) {
          length++;
          continue;
        }
        pending = pending << 8 | Byte.toUnsignedInt(bytes[i]);
        byte[] character = characters.get(pending);
        if (character != null) {
          length += character.length;
          pending = 0;
        }
      }
      return pending == 0 ? length : UNDECODABLE;
    }

    @Override
    public void writeUtf8(byte[] bytes, int from, int to, ByteBuffer out) {
      for (int i = from; i < to; ) {
        if (bytes[i] >= 0) {
          out.put(bytes[i++]);
          continue;
        }
        byte[] character = null;
        for (int code = 0; character == null; character = characters.get(code)) {
          code = code << 8 | Byte.toUnsignedInt(bytes[i++]);
        }
        out.put(character);
      }
    }
  }
}
