package tidemark.core.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tidemark.core.log.ByteReader;
import tidemark.core.log.Change;
import tidemark.core.log.CorruptException;
import tidemark.core.log.Frame;
import tidemark.core.log.FrameItem;
import tidemark.core.log.Lsn;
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

  private final boolean servesTentativeBatches;

  public FrameCache(long capacityBytes) {
    this(capacityBytes, true);
  }

  private FrameCache(long capacityBytes, boolean servesTentativeBatches) {
    this.capacityBytes = capacityBytes;
    this.servesTentativeBatches = servesTentativeBatches;
  }

  /** One that is only asked for {@link #takeDurable}, and so need not decode its frames. */
  public static FrameCache ofDurableFrames(long capacityBytes) {
    return new FrameCache(capacityBytes, false);
  }

  public long capacityBytes() {
    return capacityBytes;
  }

  public void put(Frame frame) {
    Entry entry = new Entry(frame, servesTentativeBatches && isPlain(frame));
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

  /** The frames from this offset on that are fit for a {@link TentativeBatch}. They stay here. */
  synchronized List<Frame> plainFrom(QueueOffset from) {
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

  /** Whether it has only rows that wait for no other channel, and that a rollback takes back. */
  private static boolean isPlain(Frame frame) {
    if (frame.first() || frame.continues() || frame.body().length > MAX_TENTATIVE_BYTES) {
      return false;
    }
    try {
      return arePlain(new ByteReader("a frame", frame.body()));
    } catch (CorruptException e) {
      return false; // The last frame of a body that spans several begins amid an item.
    }
  }

  private static boolean arePlain(ByteReader items) {
    while (items.remaining() > 0) {
      if (!(FrameItem.read(items) instanceof FrameItem.Part part)
          || part.stream() != FrameItem.NO_STREAM
          || !part.awaited().equals(Lsn.ZERO)) {
        return false;
      }
      for (Change change : part.changes()) {
        if (!change.kind().isPlain()) {
          return false;
        }
      }
    }
    return true;
  }
}
