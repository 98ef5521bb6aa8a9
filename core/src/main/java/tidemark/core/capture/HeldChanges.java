package tidemark.core.capture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Change;
import tidemark.core.log.EncodedChanges;
import tidemark.core.log.EncodedChanges.Span;

/**
 * The changes of one transaction that have not been sent. Each is encoded as it comes, while it is
 * in the processor's cache, and then costs the garbage collector one object.
 */
final class HeldChanges {
  private static final int FIRST_BUFFER_BYTES = 512;

  /** Buffers double up to this size, unless a change is larger. */
  private static final int USUAL_BUFFER_BYTES = 64 << 10;

  /** The most that a change's encoding has beside its values. */
  private static final int HEADER_BYTES = 24;

  private final List<Span> spans = new ArrayList<>();
  private ByteWriter buffer = new ByteWriter(0);

  /** By channel, the bytes of the first {@link #counted} changes. */
  private long[] bytesOn = {};

  private int counted;

  void add(int channel, Change change) {
    int needed = HEADER_BYTES + change.row().sizeBytes();
    int capacity = buffer.array().length;
    if (capacity - buffer.size() < needed) {
      int next =
          capacity == 0 ? FIRST_BUFFER_BYTES : 2 * Math.min(capacity, USUAL_BUFFER_BYTES / 2);
      buffer = new ByteWriter(Math.max(needed, next));
    }
    int from = buffer.size();
    change.writeTo(buffer);
    spans.add(new Span(buffer, from, buffer.size(), channel, change.savepoint()));
  }

  /** Whether some channel has more than this. Once one has, the changes must be sent. */
  boolean hasChannelAbove(long bytes) {
    while (counted < spans.size()) {
      Span next = spans.get(counted++);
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
    if (spans.removeIf(span -> span.savepoint() >= savepoint)) {
      Arrays.fill(bytesOn, 0);
      counted = 0;
    }
  }

  /** Gives each channel's changes in their order, lowest channel first. */
  void forEachChannel(ObjIntConsumer<EncodedChanges> taker) {
    long[] order = new long[spans.size()];
    for (int i = 0; i < order.length; i++) {
      order[i] = (long) spans.get(i).channel() << Integer.SIZE | i;
    }
    Arrays.sort(order);
    for (int from = 0, to = 0; from < order.length; from = to) {
      int channel = (int) (order[from] >> Integer.SIZE);
      while (to < order.length && order[to] >> Integer.SIZE == channel) {
        to++;
      }
      Span[] own = new Span[to - from];
      for (int i = 0; i < own.length; i++) {
        own[i] = spans.get((int) order[from + i]);
      }
      taker.accept(new EncodedChanges(Arrays.asList(own)), channel);
    }
  }
}
