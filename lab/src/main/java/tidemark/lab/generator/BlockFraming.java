package tidemark.lab.generator;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import tidemark.core.log.ByteWriter;

/** The protocol's blocks: a length, and so many bytes. */
final class BlockFraming {
  private static final int LONGEST = 64 << 20;

  private BlockFraming() {}

  static ByteWriter put(ByteWriter out, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return out.int32(bytes.length).bytes(bytes, 0, bytes.length);
  }

  /** Leaves room for a block's length, which {@link #end} fills in. Returns where it begins. */
  static int begin(ByteWriter out) {
    return out.int32(0).size();
  }

  static void end(ByteWriter out, int begun) {
    out.int32At(begun - Integer.BYTES, out.size() - begun);
  }

  /** Leaves the writer empty. */
  static void send(ByteWriter out, OutputStream socket) throws IOException {
    socket.write(out.array(), 0, out.size());
    out.clear();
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
