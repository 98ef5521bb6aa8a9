package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Frame;
import tidemark.core.log.OpenStreams;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

/** One queue on a disk that is slow to sync, and may forget whatever it has not synced. */
final class Queue {
  final Host host;
  private final World world;
  private final Sabotage sabotage;
  private final QueueOffset start;
  private final List<Frame> frames = new ArrayList<>();
  private final int syncMillis;
  private int synced;
  private int trimmed;
  private long fence;
  private int crashes;

  Queue(World world, Host host, Sabotage sabotage, TimedLsn start) {
    this.world = world;
    this.host = host;
    this.sabotage = sabotage;
    this.start = QueueOffset.start(start);
    syncMillis = world.oneOf(1, 4, 20);
  }

  private Queue(Queue original) {
    world = original.world;
    host = original.host;
    sabotage = original.sabotage;
    start = original.start;
    syncMillis = original.syncMillis;
    frames.addAll(original.frames.subList(0, original.synced));
    synced = original.synced;
    trimmed = original.trimmed;
    fence = original.fence;
  }

  /** A queue with what is on this one's disk now. */
  Queue image() {
    return new Queue(this);
  }

  /** Takes the frames that come next, and later says how many the queue holds durably. */
  void append(List<Frame> sent, IntConsumer acknowledge) {
    if (sent.get(0).attempt() < fence && sabotage != Sabotage.NO_QUEUE_FENCE) {
      world.reach(Rare.ZOMBIE_CAPTURE_FENCED);
      return;
    }
    for (Frame frame : sent) {
      if (frame.start().frames() == frames.size()) {
        frames.add(Frame.decode(frame.encode()));
      }
    }
    int written = frames.size();
    int crashesBefore = crashes;
    if (sabotage == Sabotage.WATERMARK_BEFORE_SYNC) {
      acknowledge.accept(written);
    }
    world.after(
        world.between(0, syncMillis) + slowness(sent),
        () -> {
          if (crashes == crashesBefore) {
            synced = Math.max(synced, written);
            acknowledge.accept(written);
          }
        });
  }

  private static int slowness(List<Frame> sent) {
    return sent.stream().anyMatch(Frame::continues) ? 20 : 0;
  }

  /** Shuts earlier attempts out and settles the end. Returns false if a later one came first. */
  boolean fence(long attempt) {
    if (attempt < fence) {
      return false;
    }
    fence = attempt;
    crash();
    return true;
  }

  /** Some of the frames that were not synced survive, and the rest are gone. */
  void crash() {
    int survivors = world.between(synced, frames.size());
    world.reachIf(survivors < frames.size(), Rare.UNSYNCED_FRAMES_LOST);
    world.reachIf(survivors > synced, Rare.UNSYNCED_FRAMES_SURVIVED);
    frames.subList(survivors, frames.size()).clear();
    synced = survivors;
    crashes++;
  }

  String describe() {
    return "%s holds %s to %s".formatted(host, begin(), durableEnd());
  }

  QueueOffset durableEnd() {
    return synced == 0 ? start : frames.get(synced - 1).end();
  }

  CommitDigest lastUnnoted() {
    return synced == 0 ? CommitDigest.NONE : frames.get(synced - 1).unnoted();
  }

  OpenStreams lastStreams() {
    Frame last = frames.get(synced - 1);
    return last.continues() ? OpenStreams.UNKNOWN : last.streams();
  }

  /** Where the frames that have not been trimmed begin. */
  QueueOffset begin() {
    return trimmed == 0 ? start : frames.get(trimmed - 1).end();
  }

  List<Frame> untrimmed() {
    return List.copyOf(frames.subList(trimmed, synced));
  }

  Optional<Frame> read(long index) {
    return index >= trimmed && index < frames.size()
        ? Optional.of(frames.get((int) index))
        : Optional.empty();
  }

  /** The last offset outside any body that spans frames, among the first so many frames. */
  QueueOffset lastBreak(long count) {
    for (int index = (int) count - 1; index >= 0; index--) {
      if (!frames.get(index).continues()) {
        return frames.get(index).end();
      }
    }
    return start;
  }

  void trimBefore(long index) {
    trimmed = Math.max(trimmed, (int) Math.min(index, synced));
  }

  void trimThrough(TimedLsn mark) {
    while (trimmed < synced && mark.covers(frames.get(trimmed).watermark())) {
      trimmed++;
    }
  }
}
