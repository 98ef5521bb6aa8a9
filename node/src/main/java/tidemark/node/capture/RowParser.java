package tidemark.node.capture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Tuple;
import tidemark.node.source.Source;

/** Takes rows in {@code COPY} text format, and passes them on as tuples, some at a time. */
final class RowParser implements Source.Rows {
  /** What a tuple takes on the heap beside its bytes, roughly. */
  private static final int ROW_OVERHEAD_BYTES = 64;

  private static final String ESCAPES = "bfnrtv";
  private static final String ESCAPED = "\b\f\n\r\t\013";

  interface Taker {
    void take(List<Tuple> rows) throws IOException;
  }

  private final int pieceBytes;
  private final Taker taker;

  private List<Tuple> rows = new ArrayList<>();
  private long heldBytes;

  RowParser(int pieceBytes, Taker taker) {
    this.pieceBytes = pieceBytes;
    this.taker = taker;
  }

  @Override
  public void take(int place, byte[] bytes, int from, int to) throws IOException {
    Tuple row = parse(bytes, from, to);
    rows.add(row);
    heldBytes += row.sizeBytes() + ROW_OVERHEAD_BYTES;
    if (heldBytes >= pieceBytes) {
      finish();
    }
  }

  void finish() throws IOException {
    if (!rows.isEmpty()) {
      List<Tuple> piece = rows;
      rows = new ArrayList<>();
      heldBytes = 0;
      taker.take(piece);
    }
  }

  private static Tuple parse(byte[] bytes, int from, int to) {
    int columns = 1;
    for (int i = from; i < to; i++) {
      columns += bytes[i] == '\t' ? 1 : 0;
    }
    ByteWriter out = new ByteWriter(to - from + 5 * columns + 2).int16(columns);
    for (int start = from, end = from; end <= to; end++) {
      if (end == to || bytes[end] == '\t') {
        writeColumn(bytes, start, end, out);
        start = end + 1;
      }
    }
    return Tuple.read(new ByteReader("a copied row", out.toArray()));
  }

  private static void writeColumn(byte[] bytes, int from, int to, ByteWriter out) {
    if (to - from == 2 && bytes[from] == '\\' && bytes[from + 1] == 'N') {
      out.int8('n');
      return;
    }
    int start = out.int8('t').int32(0).size();
    for (int i = from; i < to; i++) {
      int escape = bytes[i] == '\\' ? ESCAPES.indexOf(bytes[++i]) : -1;
      out.int8(escape < 0 ? bytes[i] : ESCAPED.charAt(escape));
    }
    out.int32At(start - Integer.BYTES, out.size() - start);
  }
}
