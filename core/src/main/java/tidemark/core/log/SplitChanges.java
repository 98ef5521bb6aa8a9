package tidemark.core.log;

import tidemark.core.log.EncodedChanges.Span;

/** Encoded changes of one savepoint in one array, with one span for each channel, lowest first. */
public final class SplitChanges {
  private static final int FIELDS = 3;

  private final byte[] bytes;

  /** For each span: its channel, its number of changes, and where it ends. */
  private final int[] index;

  private final int savepoint;
  private final long heapBytes;

  /** Copies the first {@code count} spans, which are sorted by channel. */
  public SplitChanges(Span[] sorted, int count) {
    int size = 0;
    int changes = 0;
    int channels = 0;
    for (int i = 0; i < count; i++) {
      size += sorted[i].sizeBytes();
      changes += sorted[i].changes();
      channels += i == 0 || sorted[i].channel() != sorted[i - 1].channel() ? 1 : 0;
    }
    bytes = new byte[size];
    index = new int[FIELDS * channels];
    savepoint = count == 0 ? 0 : sorted[0].savepoint();
    heapBytes = size + (long) changes * EncodedChanges.CHANGE_OVERHEAD_BYTES;
    for (int i = 0, at = 0, end = 0; i < count; i++) {
      Span next = sorted[i];
      at += i > 0 && next.channel() != index[at] ? FIELDS : 0;
      System.arraycopy(next.bytes(), next.from(), bytes, end, next.sizeBytes());
      end += next.sizeBytes();
      index[at] = next.channel();
      index[at + 1] += next.changes();
      index[at + 2] = end;
    }
  }

  public int spans() {
    return index.length / FIELDS;
  }

  public Span span(int nth) {
    int at = FIELDS * nth;
    int from = nth == 0 ? 0 : index[at - 1];
    return new Span(bytes, from, index[at + 2], index[at], savepoint, index[at + 1]);
  }

  /** As the same changes would count one by one. */
  public long heapBytes() {
    return heapBytes;
  }
}
