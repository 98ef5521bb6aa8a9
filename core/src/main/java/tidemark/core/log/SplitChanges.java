package tidemark.core.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import tidemark.core.log.EncodedChanges.Span;

/**
 * A view of encoded changes of one savepoint, with one span for each channel, lowest first. In its
 * array, a header is followed by the spans' index and then by their bytes.
 */
@SuppressWarnings("ByteBufferBackingArray") // Its buffer always wraps a whole array.
public final class SplitChanges {
  /** The number of spans, the number of changes, and their size. */
  private static final int HEADER_BYTES = 12;

  /** A span's channel, its number of changes, and where among the changes' bytes it ends. */
  private static final int INDEX_BYTES = 12;

  private final ByteBuffer bytes;
  private final int from;
  private final int savepoint;

  /** {@code from} is where a {@link Builder} has begun to write. */
  public SplitChanges(ByteBuffer bytes, int from, int savepoint) {
    this.bytes = bytes;
    this.from = from;
    this.savepoint = savepoint;
  }

  public int spans() {
    return bytes.getInt(from);
  }

  public Span span(int nth) {
    int at = from + HEADER_BYTES + INDEX_BYTES * nth;
    int first = firstChange();
    int begin = nth == 0 ? first : first + bytes.getInt(at - Integer.BYTES);
    return new Span(
        bytes.array(),
        begin,
        first + bytes.getInt(at + 8),
        bytes.getInt(at),
        savepoint,
        bytes.getInt(at + 4));
  }

  /** Where in its array it ends. */
  public int end() {
    return firstChange() + bytes.getInt(from + 8);
  }

  private int firstChange() {
    return from + HEADER_BYTES + INDEX_BYTES * spans();
  }

  /** As the same changes would count one by one. */
  public long heapBytes() {
    return bytes.getInt(from + 8)
        + (long) bytes.getInt(from + 4) * EncodedChanges.CHANGE_OVERHEAD_BYTES;
  }

  /** The same changes in an array of their own. */
  public SplitChanges copy() {
    return new SplitChanges(
        ByteBuffer.wrap(Arrays.copyOfRange(bytes.array(), from, end())), 0, savepoint);
  }

  /** Encodes changes, and sorts them by channel. It makes no object for any of them. */
  public static final class Builder {
    private final ByteWriter encoded = new ByteWriter(0);

    /** For each change, its channel in the high half and its number in the low half. */
    private long[] keys = {};

    /** Where each change begins, and then where the last one ends. */
    private int[] starts = {0};

    private int count;

    public void add(int channel, Change change) {
      if (count == keys.length) {
        keys = Arrays.copyOf(keys, 2 * count + 8);
        starts = Arrays.copyOf(starts, keys.length + 1);
      }
      change.writeTo(encoded);
      keys[count] = (long) channel << Integer.SIZE | count;
      starts[++count] = encoded.size();
    }

    public int count() {
      return count;
    }

    /** Removes what has been added since it had that {@link #count}. */
    public void truncate(int earlierCount) {
      count = earlierCount;
      encoded.truncate(starts[count]);
    }

    /** Leaves it empty. */
    public void writeTo(ByteWriter out) {
      Arrays.sort(keys, 0, count);
      int header = out.size();
      out.int32(0).int32(count).int32(encoded.size());
      int spans = 0;
      for (int i = 0, first = 0, end = 0; i < count; i++) {
        end += length(i);
        if (i + 1 == count || channel(i + 1) != channel(i)) {
          out.int32(channel(i)).int32(i + 1 - first).int32(end);
          first = i + 1;
          spans++;
        }
      }
      out.int32At(header, spans);
      for (int i = 0; i < count; i++) {
        out.bytes(encoded.array(), starts[(int) keys[i]], length(i));
      }
      truncate(0);
    }

    private int channel(int sorted) {
      return (int) (keys[sorted] >>> Integer.SIZE);
    }

    private int length(int sorted) {
      int change = (int) keys[sorted];
      return starts[change + 1] - starts[change];
    }
  }
}
