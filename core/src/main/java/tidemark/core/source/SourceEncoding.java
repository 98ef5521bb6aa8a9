package tidemark.core.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.ByteWriter;

/**
 * Converts text from the source's encoding to UTF-8, in which everything travels. PostgreSQL could
 * do that, but would end the stream at the first byte that has no UTF-8 form.
 */
public sealed interface SourceEncoding {
  /** No character's UTF-8 form is longer than this many times its form on the source. */
  int MAX_GROWTH = 3;

  SourceEncoding UTF8 = new Utf8();

  /** The UTF-8 form of these bytes; empty if some of them have none. */
  Optional<byte[]> toUtf8(byte[] bytes, int from, int to);

  /** The source has checked all its text, so there is nothing to do. */
  record Utf8() implements SourceEncoding {
    @Override
    public Optional<byte[]> toUtf8(byte[] bytes, int from, int to) {
      return Optional.of(Arrays.copyOfRange(bytes, from, to));
    }
  }

  /** The source accepts any bytes. Those that are valid UTF-8 are passed on as they are. */
  record SqlAscii() implements SourceEncoding {
    private static final int BUFFER_CHARS = 1024;

    @Override
    public Optional<byte[]> toUtf8(byte[] bytes, int from, int to) {
      CharsetDecoder decoder = UTF_8.newDecoder();
      ByteBuffer in = ByteBuffer.wrap(bytes, from, to - from);
      CharBuffer discarded = CharBuffer.allocate(BUFFER_CHARS);
      CoderResult result;
      do {
        result = decoder.decode(in, discarded.clear(), true);
      } while (result.isOverflow());
      return result.isError() ? Optional.empty() : UTF8.toUtf8(bytes, from, to);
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
    public Optional<byte[]> toUtf8(byte[] bytes, int from, int to) {
      ByteWriter out = new ByteWriter(to - from + 16);
      int pending = 0;
      for (int i = from; i < to; i++) {
        if (pending == 0 && bytes[i] >= 0) {
          out.int8(bytes[i]);
          continue;
        }
        if (pending >>> 24 != 0) {
          return Optional.empty();
        }
        pending = pending << 8 | Byte.toUnsignedInt(bytes[i]);
        byte[] character = characters.get(pending);
        if (character != null) {
          out.bytes(character, 0, character.length);
          pending = 0;
        }
      }
      return pending == 0 ? Optional.of(out.toArray()) : Optional.empty();
    }
  }
}
