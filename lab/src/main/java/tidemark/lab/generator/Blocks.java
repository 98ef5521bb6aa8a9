package tidemark.lab.generator;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** The protocol's blocks of text. */
final class Blocks {
  private static final int LONGEST = 64 << 20;

  private Blocks() {}

  static Bytes put(Bytes out, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return out.int32(bytes.length).bytes(bytes, 0, bytes.length);
  }

  static String text(DataInputStream in) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > LONGEST) {
      throw new IOException("a block of " + length + " bytes");
    }
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
