package tidemark.node.capture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tidemark.core.log.Tail;
import tidemark.core.routing.Share;
import tidemark.node.cluster.Message;
import tidemark.node.cluster.QueueEnd;
import tidemark.node.queue.QueueWriter;

/** Makes the reports for one link to the gate. Each names only the channels that have news. */
final class Reporter implements Supplier<Message> {
  private final Share share;
  private final Pacer pacer;
  private final Feed feed;
  private final List<QueueWriter> writers;

  /** The frames, and the number of the segment, that this link was last told of each channel. */
  private final long[] frames;

  private final long[] segments;
  private boolean first = true;

  /** {@code writers} are in the share's order. */
  Reporter(Share share, Pacer pacer, Feed feed, List<QueueWriter> writers) {
    this.share = share;
    this.pacer = pacer;
    this.feed = feed;
    this.writers = writers;
    frames = new long[share.size()];
    segments = new long[share.size()];
  }

  @Override
  public Message get() {
    Pacer.State state = pacer.state();
    feed.flush(); // The frames set out ahead of the marks that announce them.

    List<Message.End> ends = new ArrayList<>();
    List<Message.Trouble> troubles = new ArrayList<>();

    for (int index = 0; index < frames.length; index++) {
      Tail tail = state.tails().get(index);
      // The segment is read after the tail, so it is never older.
      QueueEnd.Segment segment = writers.get(index).segment();
      if (first
          || tail.frames() != frames[index]
          || segment.number() != segments[index]
          || !tail.mark().covers(state.vouched())) {
        ends.add(new Message.End(share.queue(index), new QueueEnd(tail, segment)));
        frames[index] = tail.frames();
        segments[index] = segment.number();
      }

      Optional<String> trouble = writers.get(index).trouble();
      if (trouble.isPresent()) {
        troubles.add(new Message.Trouble(share.queue(index), trouble.get()));
      }
    }
    first = false;
    return new Message.Marks(
        state.read(),
        state.vouched(),
        ends,
        troubles,
        state.throttle(),
        pacer.trimmedBytes(),
        state.holdBefore());
  }
}
