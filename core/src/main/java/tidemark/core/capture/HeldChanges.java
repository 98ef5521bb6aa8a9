package tidemark.core.capture;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Change;
import tidemark.core.log.EncodedChanges;
import tidemark.core.log.EncodedChanges.Span;
import tidemark.core.log.SplitChanges;

/**
 * Changes of one transaction that have not been sent. Each is encoded as it comes, while it is in
 * the processor's cache, and then costs the garbage collector one object at most.
 */
final class HeldChanges implements RowSplitter.Output {
  private static final int FIRST_BUFFER_BYTES = 512;

  /** Buffers double up to this size, unless a change is larger. */
  private static final int USUAL_BUFFER_BYTES = 64 << 10;

  /** The most that a change's encoding has beside its values. */
  private static final int HEADER_BYTES = 24;

  /** Fewer changes are sorted by insertion. */
  private static final int FEWEST_COUNTED = 32;

  private static final Span[] NO_SPANS = {};
  private static final long[] NO_BYTES = {};

  private Span[] spans = NO_SPANS;
  private int size;

  /** Whether no span has a lower channel than the one before it. */
  private boolean isSorted = true;

  /** Null until a change has to be encoded. */
  private ByteWriter buffer;

  private long heapBytes;

  /** By channel, the bytes of the first {@link #counted} spans. */
  private long[] bytesOn = NO_BYTES;

  private int counted;

  @Override
  public void add(int channel, Change change) {
    int needed = HEADER_BYTES + change.row().sizeBytes();
    if (buffer == null) {
      buffer = new ByteWriter(Math.max(needed, FIRST_BUFFER_BYTES));
    } else if (buffer.array().length - buffer.size() < needed) {
      int next = 2 * Math.min(buffer.array().length, USUAL_BUFFER_BYTES / 2);
      buffer = new ByteWriter(Math.max(needed, next));
    }
    int from = buffer.size();
    change.writeTo(buffer);
    isSorted &= size == 0 || spans[size - 1].channel() <= channel;
    reserve(1);
    spans[size++] = new Span(buffer.array(), from, buffer.size(), channel, change.savepoint(), 1);
    heapBytes += change.row().sizeBytes() + EncodedChanges.CHANGE_OVERHEAD_BYTES;
  }

  void addAll(SplitChanges more) {
    isSorted = size == 0;
    reserve(more.spans());
    for (int i = 0; i < more.spans(); i++) {
      spans[size++] = more.span(i);
    }
    heapBytes += more.heapBytes();
  }

  private void reserve(int more) {
    if (spans.length - size < more) {
      Span[] larger = new Span[Math.max(size + more, 2 * size + 4)];
      System.arraycopy(spans, 0, larger, 0, size);
      spans = larger;
    }
  }

  /** What has been added, roughly. A rollback frees nothing. */
  long heapBytes() {
    return heapBytes;
  }

  /** Whether some channel has more than this. Once one has, the changes must be sent. */
  boolean hasChannelAbove(long bytes) {
    while (counted < size) {
      Span next = spans[counted++];
      if (next.channel() >= bytesOn.length) {
        bytesOn = Arrays.copyOf(bytesOn, 2 * next.channel() + 1);
      }
      bytesOn[next.channel()] += next.sizeBytes();
      if (bytesOn[next.channel()] > bytes) {
        return true;
      }
    }
    return false;
  }

  void rollBack(int savepoint) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (spans[i].savepoint() < savepoint) {
        spans[kept++] = spans[i];
      }
    }
    if (kept < size) {
      size = kept;
      Arrays.fill(bytesOn, 0);
      counted = 0;
    }
  }

  /** Gives each channel's changes in their order, lowest channel first. */
  void forEachChannel(ObjIntConsumer<EncodedChanges> taker) {
    sort();
    for (int from = 0, to; from < size; from = to) {
      to = endOfChannel(from);
      taker.accept(new EncodedChanges(spans, from, to), spans[from].channel());
    }
  }

  private int endOfChannel(int from) {
    int to = from + 1;
    while (to < size && spans[to].channel() == spans[from].channel()) {
      to++;
    }
    return to;
  }

  /** A stable sort: by insertion for the few changes of most transactions, else by counting. */
  private void sort() {
    if (isSorted) {
      return;
    } else if (size >= FEWEST_COUNTED) {
      sortByCounting();
    } else {
      for (int i = 1; i < size; i++) {
        Span next = spans[i];
        int at = i;
        for (; at > 0 && spans[at - 1].channel() > next.channel(); at--) {
          spans[at] = spans[at - 1];
        }
        spans[at] = next;
      }
    }
    isSorted = true;
  }

  private void sortByCounting() {
    int highest = 0;
    for (int i = 0; i < size; i++) {
      highest = Math.max(highest, spans[i].channel());
    }
    int[] next = new int[highest + 2];
    for (int i = 0; i < size; i++) {
      next[spans[i].channel() + 1]++;
    }
    for (int channel = 0; channel < highest; channel++) {
      next[channel + 1] += next[channel];
    }
    Span[] sorted = new Span[spans.length];
    for (int i = 0; i < size; i++) {
      sorted[next[spans[i].channel()]++] = spans[i];
    }
    spans = sorted;
  }
}
