package tidemark.core.apply;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tidemark.core.log.ByteReader;
import tidemark.core.log.CorruptException;
import tidemark.core.log.Frame;
import tidemark.core.log.FrameItem;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;

/**
 * Holds the frames that capture has pushed for one channel, until its worker takes them. Some may
 * be missing. Capture pushes a frame as it sends it to the queue, so it may never become durable.
 */
public final class FrameCache {
  /** More comes from a backlog, where the time of a flush does not matter. */
  private static final int MAX_TENTATIVE_BYTES = 64 << 10;

  private record Entry(Frame frame, boolean isPlain) {}

  private final long capacityBytes;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private long bytes;

  /** The capture attempt that has made all of its frames. */
  private long attempt;

  private final boolean decodesFrames;

  public FrameCache(long capacityBytes) {
    this(capacityBytes, true);
  }

  private FrameCache(long capacityBytes, boolean decodesFrames) {
    this.capacityBytes = capacityBytes;
    this.decodesFrames = decodesFrames;
  }

  /** For a caller of {@link #plainFrom} that looks at each item by itself. */
  public static FrameCache undecoded(long capacityBytes) {
    return new FrameCache(capacityBytes, false);
  }

  public long capacityBytes() {
    return capacityBytes;
  }

  public void put(Frame frame) {
    Entry entry = new Entry(frame, isPlain(frame));
    synchronized (this) {
      if (entries.isEmpty() || frame.attempt() > attempt) {
        clear();
        attempt = frame.attempt();
      }
      if (frame.attempt() == attempt && bytes + frame.sizeBytes() <= capacityBytes) {
        entries.add(entry);
        bytes += frame.sizeBytes();
      }
    }
  }

  /** The frames from index {@code from} that are known to be durable, up to the first gap. */
  public synchronized List<Frame> takeDurable(long from, QueueEnd end) {
    dropBefore(from);
    List<Frame> taken = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.frame().start().frames() != from + taken.size() || !end.includes(entry.frame())) {
        break;
      }
      taken.add(entry.frame());
    }
    dropBefore(from + taken.size());
    return taken;
  }

  /** The frames from this offset on that may be written before the gate. They stay here. */
  public synchronized List<Frame> plainFrom(QueueOffset from) {
    dropBefore(from.frames());
    List<Frame> plain = new ArrayList<>(0);
    QueueOffset next = from;
    for (Entry entry : entries) {
      if (!entry.isPlain()
          || !entry.frame().start().equals(next)
          || next.bytes() - from.bytes() > MAX_TENTATIVE_BYTES) {
        break;
      }
      plain.add(entry.frame());
      next = entry.frame().end();
    }
    return plain;
  }

  public synchronized void clear() {
    entries.clear();
    bytes = 0;
    attempt = 0;
  }

  private void dropBefore(long index) {
    while (!entries.isEmpty() && entries.getFirst().frame().start().frames() < index) {
      bytes -= entries.removeFirst().frame().sizeBytes();
    }
  }

  private boolean isPlain(Frame frame) {
    if (frame.first() || frame.continues() || frame.body().length > MAX_TENTATIVE_BYTES) {
      return false;
    }
    try {
      return !decodesFrames || arePlain(new ByteReader("a frame", frame.body()));
    } catch (CorruptException e) {
      return false; // The last frame of a body that spans several begins amid an item.
    }
  }

  private static boolean arePlain(ByteReader items) {
    while (items.remaining() > 0) {
      if (!FrameItem.read(items).isPlain()) {
        return false;
      }
    }
    return true;
  }
}
