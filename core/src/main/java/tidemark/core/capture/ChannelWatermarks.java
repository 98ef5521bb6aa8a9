package tidemark.core.capture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tidemark.core.Invariant;
import tidemark.core.log.ByteReader;
import tidemark.core.log.Frame;
import tidemark.core.log.FrameItem;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.CapturePartition;

/**
 * Tracks each channel's watermark, from durable frames only (rule 1 in ARCHITECTURE.md).
 *
 * <p>A channel's own frames advance its watermark. So does the chain of manifests, up to the first
 * LSN range that lists the channel and that the channel's own frames have not reached. There the
 * channel's watermark waits for its own frame (an {@code AwaitedFrame}).
 */
public final class ChannelWatermarks {
  /**
   * Further debts are merged into the last one. That can only hold a watermark back, which is safe.
   */
  private static final int MAX_AWAITED_FRAMES = 64;

  private record AwaitedFrame(TimedLsn from, TimedLsn to) {}

  private final CapturePartition partition;
  private final List<TimedLsn> own;
  private final List<Deque<AwaitedFrame>> awaitedFrames = new ArrayList<>();
  private TimedLsn defaultWatermark;

  /**
   * Starts from what the queues hold; the caller then replays the manifests that are left.
   *
   * @param own the watermark of the last frame of each of the partition's channels
   * @param firstManifest where the manifests begin. Earlier ones were trimmed, which happens only
   *     below the gate, so no channel awaits a frame there.
   */
  public ChannelWatermarks(CapturePartition partition, List<TimedLsn> own, TimedLsn firstManifest) {
    this.partition = partition;
    this.own = new ArrayList<>(own);
    own.forEach(watermark -> awaitedFrames.add(new ArrayDeque<>()));
    defaultWatermark = firstManifest;
  }

  public CapturePartition partition() {
    return partition;
  }

  /** Counts a frame that is durable. Each queue's frames must come in order. */
  public void durable(Frame frame) {
    if (frame.queue() == partition.manifests()) {
      applyManifest(frame);
      return;
    }
    int index = partition.indexOf(frame.queue());
    own.set(index, frame.watermark());
    Deque<AwaitedFrame> awaited = awaitedFrames.get(index);
    while (!awaited.isEmpty() && frame.watermark().covers(awaited.getFirst().to())) {
      awaited.removeFirst();
    }
  }

  public TimedLsn of(int channel) {
    return at(partition.indexOf(channel));
  }

  public TimedLsn lowest() {
    TimedLsn lowest = TimedLsn.MAX;
    for (int index = 0; index < own.size(); index++) {
      lowest = lowest.min(at(index));
    }
    return lowest;
  }

  /**
   * The watermark of the manifests. Any channel that awaits no frame has at least this watermark.
   */
  public TimedLsn defaultWatermark() {
    return defaultWatermark;
  }

  private TimedLsn at(int index) {
    AwaitedFrame first = awaitedFrames.get(index).peekFirst();
    return own.get(index).max(first == null ? defaultWatermark : first.from());
  }

  /** Whether the channel would still await a frame after one with this watermark. */
  boolean awaitsFrameBeyond(int channel, TimedLsn watermark) {
    AwaitedFrame last = awaitedFrames.get(partition.indexOf(channel)).peekLast();
    return last != null && !watermark.covers(last.to());
  }

  private void applyManifest(Frame frame) {
    Invariant.check(frame.start().watermark().equals(defaultWatermark), "manifests form a chain");
    ByteReader body = new ByteReader("a manifest", frame.body());
    if (!(FrameItem.read(body) instanceof FrameItem.Manifest manifest)
        || manifest.channels().length() > own.size()) {
      throw body.corrupt("the manifest is not a list of channels");
    }
    manifest.channels().stream().forEach(index -> awaitFrame(index, frame.watermark()));
    defaultWatermark = frame.watermark();
  }

  private void awaitFrame(int index, TimedLsn to) {
    if (!own.get(index).covers(to)) {
      Deque<AwaitedFrame> awaited = awaitedFrames.get(index);
      TimedLsn from =
          awaited.size() < MAX_AWAITED_FRAMES ? defaultWatermark : awaited.removeLast().from();
      awaited.addLast(new AwaitedFrame(from, to));
    }
  }
}
