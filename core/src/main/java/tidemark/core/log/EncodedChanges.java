package tidemark.core.log;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Consumer;

/** Changes that are in a frame's format already, so that writing them only copies bytes. */
public final class EncodedChanges extends AbstractList<Change> {
  /** One change, in {@code buffer[from, to)}. */
  public record Span(ByteWriter buffer, int from, int to, int channel, int savepoint) {
    public int sizeBytes() {
      return to - from;
    }
  }

  private final List<Span> spans;

  public EncodedChanges(List<Span> spans) {
    this.spans = spans;
  }

  void writeTo(ByteWriter out) {
    out.varint(spans.size());
    for (int i = 0; i < spans.size(); i++) {
      Span span = spans.get(i);
      out.bytes(span.buffer().array(), span.from(), span.sizeBytes());
    }
  }

  public int oldestSavepoint() {
    int oldest = Integer.MAX_VALUE;
    for (Span span : spans) {
      oldest = Math.min(oldest, span.savepoint());
    }
    return oldest;
  }

  /** All of them, in order, in as many chunks as they need. */
  public void forEachChunk(long stream, Consumer<FrameItem.Chunk> taker) {
    for (int from = 0, to = 0; from < spans.size(); from = to) {
      int end = Math.min(spans.size(), from + FrameItem.Chunk.FULL_CHANGES);
      int bytes = 0;
      int newestSavepoint = 0;
      for (; to < end && bytes < FrameItem.Chunk.FULL_BYTES; to++) {
        bytes += spans.get(to).sizeBytes();
        newestSavepoint = Math.max(newestSavepoint, spans.get(to).savepoint());
      }
      ByteWriter out = new ByteWriter(Integer.BYTES + bytes);
      new EncodedChanges(spans.subList(from, to)).writeTo(out);
      taker.accept(new FrameItem.Chunk(stream, newestSavepoint, out.toArray()));
    }
  }

  @Override
  public Change get(int index) {
    Span span = spans.get(index);
    return Change.read(new ByteReader("a change", span.buffer().slice(span.from(), span.to())));
  }

  @Override
  public int size() {
    return spans.size();
  }
}
