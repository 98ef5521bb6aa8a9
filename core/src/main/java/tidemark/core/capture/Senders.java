package tidemark.core.capture;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import tidemark.core.log.Frame;
import tidemark.core.log.Item;
import tidemark.core.log.Moment;
import tidemark.core.log.Offset;

/** The sender of every channel and of the manifests, and what they hold between them. */
final class Senders {
  private final List<Sender> channels = new ArrayList<>();
  private final Sender manifests;

  /** The channels that have had a part since the last manifest. */
  private final BitSet named = new BitSet();

  private long openBytes;

  /** {@code ends} has an offset for each channel, and then one for the manifests. */
  Senders(long attempt, List<Offset> ends, Moment resumeAt) {
    int count = ends.size() - 1;
    for (int channel = 0; channel < count; channel++) {
      channels.add(new Sender(channel, attempt, ends.get(channel)));
    }
    manifests = new Sender(count, attempt, ends.get(count));
    if (!manifests.hasSent(resumeAt)) {
      // The next manifest spans log that this attempt will not read, so it can vouch for no one.
      named.set(0, count);
    }
  }

  /** Queues a part, unless an earlier attempt did. Returns whether it was new. */
  boolean commit(int channel, Item.Part part) {
    if (!manifests.hasSent(part.commit())) {
      named.set(channel);
    }
    if (channels.get(channel).hasSent(part.commit())) {
      return false;
    }
    add(channel, part);
    return true;
  }

  void add(int channel, Item item) {
    openBytes += channels.get(channel).add(item);
  }

  /**
   * Frames all open items. A channel without any gets a heartbeat if {@code wantsHeartbeat} says so
   * and it has something new to tell.
   */
  void cut(Moment read, IntPredicate wantsHeartbeat, Consumer<Frame> queues) {
    for (int channel = 0; channel < channels.size(); channel++) {
      Sender sender = channels.get(channel);
      if (sender.hasItems() || (canTell(sender, read) && wantsHeartbeat.test(channel))) {
        sender.cut(read, queues);
      }
    }
    openBytes = 0;
  }

  void cutManifest(Moment read, Consumer<Frame> queues) {
    if (canTell(manifests, read)) {
      manifests.add(new Item.Manifest(named));
      manifests.cut(read, queues);
      named.clear();
    }
  }

  private static boolean canTell(Sender sender, Moment read) {
    return !sender.hasSent(read) && !sender.isCongested();
  }

  Sender of(int queue) {
    return queue == channels.size() ? manifests : channels.get(queue);
  }

  int channels() {
    return channels.size();
  }

  long openBytes() {
    return openBytes;
  }
}
